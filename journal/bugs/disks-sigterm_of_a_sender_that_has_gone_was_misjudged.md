# The SIGTERM of a sender that had gone was taken for the wrong party's

- **Found by** an independent test of SIGTERM beside children.
- **Showed as** an outsider's `kill` that reached the program's handler beside a busy script. The program's own timer in the background stopped the job instead.
- **Cause.** `/proc` knows nothing of a process that has been reaped, so the worker guessed.
- **Fix.** The warden follows the births of the program's descendants by `perf_event_open` ([entry 961](../961-what-was-left-of-restart.md)). Where that is forbidden the guess remains, as a known bug.
- **Test.** `or_keeps_running_commands` and the next in `tests/tests/disk/checkpoints.rs`.
