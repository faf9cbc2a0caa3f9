# A rank died of SIGTRAP when two of its threads used a watched page

- **Found by** an independent test of the fixes to ranks.
- **Showed as** signal 5 in every rank, under `continue`.
- **Cause.** Each thread saved and restored the action of `SIGTRAP` around its step, but an action is the whole process's.
- **Fix.** The steps are counted. The first takes the signal, and the last gives it back.
- **Test.** `two_threads_of_a_rank_may_both_use_a_watched_page` in `tests/tests/ranks.rs`.
