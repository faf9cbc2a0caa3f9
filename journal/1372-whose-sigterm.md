# Whose SIGTERM it is

With `--data`, an outsider's SIGTERM asks for a last checkpoint, and the program's own must reach its handler. The kernel names the sender by an id, and a sender that has been reaped has no ancestors to look up.
Where `perf_event_open` is forbidden, the runtime guessed from page-fault counts and ranges of ids whether a script could have sent it. Beside a busy script it guessed yes, and the program ended early with status 0.

| Option | Verdict |
|---|---|
| A better guess | None exists ([961](961-what-was-left-of-restart.md)) |
| Preload a `kill` that signs its signal into every child | Lost, unbuilt. It changes the environment of every child, and misses static programs |
| Trap children's `kill` by seccomp | Lost, unbuilt. It needs `no_new_privs`, which breaks setuid children |
| Whatever reaches only the program is the program's | Lost, unbuilt. A scheduler may reach the program first, so each handler would wait on a timer |
| It is the program's only on proof | Chosen |

Proof is a living ancestor that bears the job's name in its environment, a child that the worker has just reaped, or the record of births that `perf_event_open` keeps. The first also mends a thread's script under another emulated machine.
The guess, the look at `/proc` every 100 ms that fed it, and the warden's list of doubts are gone.

**Cost.** Without `perf_event_open`, a grandchild that is reaped before its signal is handled now stops the job at a checkpoint.
