# A resumed job only ended again, if its program had answered SIGUSR1 by ending

- **Found by** an independent test of stopping and resuming.
- **Showed as** status 85 from every `--resume`.
- **Cause.** A checkpoint of its tidying had replaced the one before.
- **Fix.** That one is kept, and resumed from if the program fails ([1961](../1961-the-checkpoint-from-before-a-signal.md)).
- **Test.** `a_program_that_has_tidied_up_and_failed_is_resumed_with_its_files_from_before` in `tests/tests/command/answered_signals.rs`.
