# A rank that ended by `quick_exit` or `exec` lost its last unlocked writes

- **Found by** an independent test of failures.
- **Showed as** zeroes for its results after a barrier that gave 0.
- **Cause.** They were in a private copy of a page, and neither ending passed through the runtime.
- **Fix.** The last handler of `quick_exit`, and each function of the `exec` family, publishes first. A raw `exit_group` still does not, outside `restart`.
- **Test.** `a_ranks_last_writes_are_published_however_it_ends_and_its_libraries_count` in `tests/tests/ranks.rs`.
