# SIGTERM killed a rank whose handler had been reset

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** a job that stopped without its last checkpoint, after `SA_RESETHAND` or `signal(SIGTERM, SIG_DFL)`.
- **Cause.** Only the default action with which a rank began was diverted.
- **Fix.** The relay stands in front of any later one too.
- **Test.** `sigterm_is_kept_from_a_program_whose_handler_has_been_reset` in `tests/tests/disk/checkpoints.rs`.
