# A flag that unmarked code read handed over no locale

- **Found by** a review of the limits that the documents admitted.
- **Showed as** a thread that had seen the flag and still had the old locale.
- **Cause.** The news came by an interrupt, perhaps in the middle of libc, where no setting can be changed. Nor did `setlocale` or `tzset` post theirs before a plain store.
- **Fix.** Both do. After such news unknown code cannot be executed, and its first fault follows the settings ([2181](../2181-polls-in-threads-programs.md)).
- **Test.** `a_flag_that_unmarked_code_polls_hands_over_the_locale_and_the_time_zone` in `tests/tests/threads.rs`.
