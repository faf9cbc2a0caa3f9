# Under `restart`, a handler that exited waited for a stalled reader

- **Found by** an independent test of the operator's tools.
- **Showed as** a command that stayed until a second signal.
- **Cause.** It held more output than the pipe takes.
- **Fix.** After 2 s more without progress it leaves a process that keeps the rest for the reader. With `--data`, or a command on each machine, it still waits.
- **Test.** `nor_under_restart_where_the_reader_gets_the_rest_later` in `tests/tests/command/ending_signals.rs`.
