# A rank's own function that is named like one of libc's got wrong arguments

- **Found by** an independent test of hand-overs between ranks.
- **Showed as** -0 for 7, from a `truncate` of two doubles.
- **Cause.** The fix for hand-overs wrapped whatever had such a name, and its wrapper keeps only six registers.
- **Fix.** Only libc's and the runtime's functions are wrapped.
- **Test.** `tests/privileged/libraries/2_a_ranks_own_function_that_is_named_like_libcs_gets_wrong_arguments`.
