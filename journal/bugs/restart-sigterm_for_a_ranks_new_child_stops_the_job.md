# SIGTERM for a child that a rank had just forked stopped a job with `--data`

- **Found by** the test of another fix.
- **Showed as** status 70, and "stopped, and cannot be resumed", after `fork` and `kill`.
- **Cause.** Until its fork handlers had run, the child took itself for the rank, and passed the signal on to the warden.
- **Fix.** The handler asks the kernel whether the rank's first thread is one of its own process.
- **Test.** `sigterm_for_a_child_that_has_just_been_forked_does_not_stop_the_job` in `tests/tests/revival.rs`.
