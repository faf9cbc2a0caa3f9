# A `signalfd` shows a signal once

One `kill` of a job's process group showed SIGUSR1 twice to a program that read it from a `signalfd`: directly, and 50 ms later from the command ([1370](1370-user-signals.md)).
A thread that had the `signalfd` could see it a third time, since its own process was signalled too.

The first wish was one path for such a signal, and no pairing. There is none. A signal to the command alone must count, and so must one to `main`'s process alone, and both together must count once.
None of the losing options was built.

| Option | Verdict |
|---|---|
| Refuse a `signalfd` for these two signals | Lost. It strikes every program that reads all signals so, though it may never get one |
| The node stops the job when it would forward to a process with such a descriptor | Lost. A signal to the command alone works, and a thread's third copy needs no command |
| A pipe in the descriptor's place, which a thread of the runtime fills | Lost. It takes signals early, so `sigpending`, `sigwait` and `raise` go wrong |
| Take the signals out of the descriptor's set while a duplicate is expected | Lost. It needs a thread in every rank, and a checkpoint must know of it |
| Filter each read, and repeat a wait that only a duplicate has ended | Chosen. It is the pairing that handlers and `sigwait` have |

The runtime's mark moved from an unused word of `siginfo_t` to `si_errno`, which a `signalfd` shows. The filter clears it there.

A wait cannot peek at a signal, so it takes it and puts it back. A duplicate that comes between the two would swallow the signal, and so the next one to be taken is admitted whatever it is.

`epoll_wait` is not repeated, since that would lose edge-triggered events, and a rank's waits are not trapped. There a read that finds only a duplicate gives `EAGAIN`. If the descriptor blocks, the duplicate is shown, since a stop would cost the work that the program is saving.
A rank that reads its `signalfd` other than by `read` is not filtered.
