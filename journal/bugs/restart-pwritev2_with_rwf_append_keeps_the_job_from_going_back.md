# A job that had appended by `pwritev2` with `RWF_APPEND` could not go back

- **Found by** an independent test of `restart`.
- **Showed as** status 70, and the claim that another program had added to the file.
- **Cause.** Only the descriptor's flags said whether a write appends.
- **Fix.** The call's flags count too. So does `RWF_NOAPPEND`, for which there is no test, since it needs Linux 6.9.
- **Test.** `what_pwritev2_has_appended_by_its_flag_is_taken_back` in `tests/tests/restart.rs`.
