# Data that was announced through a second mutex was read stale

- **Found by** an independent test of the memory model.
- **Showed as** an old value, read after its flag had been seen under another mutex.
- **Cause.** The default was `auto`, under which a mutex does not pass on what was written under another.
- **Fix.** `release` is the default of threads and OpenMP programs. [Entry 700](../700-posix-by-default.md) has the cost.
- **Test.** `by_default_a_mutex_passes_on_what_was_written_under_another` in `tests/tests/threads/memory.rs`, story `load`.
