# SIGTERM's checkpoint could not be resumed if the program often ran a command

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** advice to resume, and then a refusal for good.
- **Cause.** The workers ran on while the last checkpoint was stored, and put something irreversible into its undo log.
- **Fix.** They stay paused. The last checkpoint is tried for up to 10 s, and if the job cannot be resumed after all, it says so and gives 70.
- **Test.** `a_program_that_keeps_running_commands_runs_none_after_its_last_checkpoint` and `a_job_that_cannot_be_resumed_does_not_say_that_it_can` in `tests/tests/disk/checkpoints.rs`.
