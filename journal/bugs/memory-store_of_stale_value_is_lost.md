# A store was lost because it equalled the stale value that its thread saw

- **Found by** an independent test of the memory model.
- **Showed as** 1 where 7 had been stored last, under the same lock.
- **Cause.** Under the default `auto` the storer had not been shown the 1, so comparing its page found no change.
- **Fix.** `release` is the default of threads and OpenMP programs. [Entry 700](../700-posix-by-default.md) has the cost.
- **Test.** `by_default_a_mutex_passes_on_what_was_written_under_another` in `tests/tests/threads/memory.rs`, story `store`.
