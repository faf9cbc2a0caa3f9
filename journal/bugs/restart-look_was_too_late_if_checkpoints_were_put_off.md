# A look was too late after going back if checkpoints had been put off

- **Found by** an independent test of going back.
- **Showed as** a stop with status 70, though the job had taken no longer than before.
- **Cause.** A look's age, from which the job's allowance is made, began anew at each attempt at a checkpoint.
- **Fix.** It counts from an attempt that is known to have become whole.
- **Test.** `an_attempt_at_a_checkpoint_that_fails_makes_no_look_younger` in `crates/cli/src/launch/restart/files/recorder/looks.rs`. Also `tests/privileged/restart/2_look_is_too_late…`.
