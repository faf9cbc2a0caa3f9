# The two ends of an ssh connection

The launcher gave everything 12 s after the job's end, ssh gave up after 60 s, and the far end knew only that its input had closed. So a slow reader failed a good job,
a stall lost output with status 0, and a machine whose connection was cut stayed in the job. Four rules replace those waits.

1. **A stream has a last message.** Status 0 needs it from every machine that was not dropped.
2. **Waits follow from `--failure-timeout`.** ssh, the wait for the last message and the far end all allow that and 30 s more, since TCP is slow to find a healed path.
   They count only time in which the waiter was awake and not held up by the reader of its output (`Stopwatch`).
3. **A lost connection is a cut.** The head has all other machines shun that one. The protocols already handle a machine that cannot be heard, so this adds no state to them.
4. **The far end ends itself** when the head's machine no longer acknowledges what is sent to it.

## How the far end tells a dead head from a suspended one

| Option | Why not |
|---|---|
| Beats from the head | Ctrl-Z stops them, and would end the job |
| A word before the head stops | SIGSTOP cannot be caught |
| A second process that beats | it would share each connection's input with the head, whose messages would have to be cut into atomic writes |
| **The kernel's count of unanswered retransmissions,** for the connection that `SSH_CONNECTION` names | chosen: it never ends a job whose head's machine still answers |

Behind a jump host, or with a remote shell that is not ssh, the far end learns of the head's crash only when its own connection is closed.

## What it costs

A node that hangs after the job's end now holds the command for the failure timeout and 12 s, or 42 s over ssh, where it was 12 s. A command that is apart waits up to three timeouts and 22 s.
With a timeout under 15 s, ssh gives up a cut connection after 45 or 60 s. Nothing changes on the path of a lock or a page.
