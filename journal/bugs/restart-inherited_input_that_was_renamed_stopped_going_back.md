# An inherited input that was only renamed stopped going back

- **Found by** an independent test of changed inputs.
- **Showed as** status 70 for a file that had not changed. No release had it.
- **Cause.** A new time of change called for a whole hash, which such a file never has.
- **Fix.** A descriptor's file cannot be replaced, so its samples and its time of modification decide, as before.
- **Test.** `tests/privileged/restart/3_inherited_input_that_is_renamed…`.
