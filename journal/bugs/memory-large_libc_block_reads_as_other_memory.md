# A large block of libc's read as other memory in another thread

- **Found by** an independent test of the memory model.
- **Showed as** a hash table that seemed empty, or a bare crash.
- **Cause.** Blocks over 64 KB came from libc's own heap, which has the same addresses in every process. `hsearch`'s table was private too.
- **Fix.** libc's blocks of up to 2 MB lie in the worker's arena, and larger ones at other addresses of its own. So another thread's use stops the job. The tables of `hcreate` and `hcreate_r` are shared.
- **Test.** `what_libc_has_built_is_shared` in `tests/tests/threads/memory.rs`.
