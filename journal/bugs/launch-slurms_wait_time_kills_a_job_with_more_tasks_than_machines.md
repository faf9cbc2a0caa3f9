# Slurm's `WaitTime` killed a job with more tasks than machines

- **Found by** an independent test of the command.
- **Showed as** "First task exited 3s ago", and a step that was killed with no warning.
- **Cause.** A task that is not its machine's first exited at once.
- **Fix.** It stays until the first has ended (`launch/idle.rs`), drains its input, and outlasts the signals at which the first may take a last checkpoint. Within a task's script it still returns at once,
  since the first's script may wait for the rest of it. `--wait` and `WaitTime` are warned of, since a machine that leaves a job starts the same clock.
- **Test.** `tasks_that_have_nothing_to_do_stay_as_long_as_the_job_and_a_wait_time_is_warned_of` in `tests/tests/command/slurm.rs`.
