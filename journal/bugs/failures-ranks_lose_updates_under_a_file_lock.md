# Ranks lost updates to a region that they guarded with a file lock

- **Found by** an independent test of the core.
- **Showed as** a count of about 100 where 300 was due, and status 0.
- **Cause.** File locks, `semop` and message queues were the kernel's alone, so nothing was published. A named semaphore published only in a rank that had never had a second thread.
- **Fix.** Each publishes first and looks for news afterwards, and so does the closing of a descriptor that has taken a lock ([1170](../1170-locks-that-the-kernel-keeps.md)).
- **Left.** Nothing is passed on in a handler, or beside another thread's section or wait.
- **Test.** The module `kernel_locks`, and `a_files_lock_passes_writes_on_in_rust_and_in_any_mode`, in `tests/tests/ranks.rs`.
