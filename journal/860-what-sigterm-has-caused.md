# What SIGTERM has caused

A scheduler signals every process, in any order, and the last checkpoint comes after that. Many bugs were one: it kept something that the signal had caused, and `--resume` went on from there.

**The rule.** Whatever another process does from 2 s before the signal on may be its answer to the signal. Either it is kept from the program, or no checkpoint is taken. The warden decides for its
whole machine. Before, each worker decided for itself, and knew only of the children that it had waited for.

| What the signal can do | What is done |
|---|---|
| End a producer of standard input, or make one write something else | All that comes from a pipe or socket waits 2 s, and is dropped if the signal comes |
| End a child | The worker tells the warden at once, so its thread may end |
| End a command in the background | The node that adopted it tells the warden, at the latest before its next chore |
| End a child while `SIGCHLD` is ignored | Nobody gets its status, so the warden looks for such children ten times a second, and takes each end for a failure |
| End the writer of a named or inherited pipe | A read that finds its end counts as a child's failure |
| Interrupt a call | The kernel is always told to make calls again. For the program's own SIGTERM, the relay turns that into `EINTR` if the program has asked for it, and if the call can wait |
| Be half passed on when the pause comes | The pause is held off in the relay and in `sigwait` |

Holding back only the input's end was tried first. It does not do: in `a | sort | lockclock run`, `sort` may print half of its input between `a`'s death and its own.

**Cost.** With `--data`, piped input comes 2 s late, and up to 4 s in all, since more than its first piece is read only when the program has taken that. Files and terminals are not delayed.
A command in the background that fails by itself in the 3 s before the signal costs the last checkpoint, and so does a named pipe that ends then, or a child while `SIGCHLD` is ignored.

**What is left.** A child that answers the signal with status 0 is believed. So is the end of a socket other than standard input, and that of a pipe which the program reads without waiting.
