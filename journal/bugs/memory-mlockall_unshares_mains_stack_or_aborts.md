# `mlockall` unshared `main`'s stack, or aborted

- **Found by** an independent test of the memory model.
- **Showed as** a lost store, or a panic.
- **Cause.** The kernel filled each new mapping at once, so absent pages never faulted, and it refused to drop locked ones.
- **Fix.** It succeeds and does nothing, as `mlock` of shared memory does.
- **Test.** `mlockall_changes_nothing` in `tests/tests/threads/memory.rs`.
