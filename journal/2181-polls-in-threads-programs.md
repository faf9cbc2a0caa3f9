# 2181. Polls for a setting, and for a later task

The losing options were argued, and not built, unless it says so.

## When an unmarked poller follows a setting

| Option | Verdict |
|---|---|
| In the interrupt | Lost. The thread may hold libc's lock of the locale or the time zone |
| In the interrupt, if that has found the program's own code | Lost. Most polls spend their time in `usleep` |
| At the fault on the flag's page | Lost. There is none if the writer is on the same node |
| Take the right to execute from unknown code, and follow at its next fault | Chosen |

It costs a strict job two `mprotect`s for each unknown file, thread and change, and a look at all files after each `dlopen`.

## A task or `single` that waits for a later one

| Option | Verdict |
|---|---|
| Deal consecutive `single`s round the team | Lost. OPENMP.md promises thread 0, and other threads' stacks are not shared |
| Defer tasks | Lost for now. It changes every program with tasks |
| Stop when the thread has been in one for long while the others wait | Lost. That is every serial phase |
| Stop when its registers and stack recur, with no other system call and no look at a clock | Built. It stopped `while (--naps) usleep(…)`, whose count is in no register |
| The same, but only if it makes marked atomic loads | Built, and undone. An independent test found that it stopped a task which counted its steps in a global, printed each, and checked a flag by which it could be cancelled |

**Left.** Such a poll still hangs. The wrong guess was that counting in memory is too rare to matter. A stop needs proof that the thread has stored nothing.
