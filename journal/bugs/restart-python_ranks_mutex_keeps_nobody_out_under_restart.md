# Under `restart`, a mutex that a Python rank took through `ctypes` kept nobody out

- **Found by** an independent test of the operator's tools.
- **Showed as** lost updates, or an assertion of libc's.
- **Cause.** Locks had stand-ins only if libc came first in the loader's order. Under `restart` it does not, but `dlsym` on its handle still finds its own.
- **Fix.** They always have.
- **Test.** `python_ranks_that_load_lockclock_with_ctypes_lose_no_update` in `tests/tests/ranks.rs`.
