# Memory from a raw `mmap` system call crashed other threads with no reason

- **Found by** an independent test of the memory model.
- **Showed as** a bare segmentation fault.
- **Cause.** Only libc's function was interposed, so the mapping was private, at an address that another worker may use too.
- **Fix.** It stays private, at addresses of its own. Another thread's use stops the job with the reason.
- **Test.** `a_mapping_by_a_raw_system_call_works_in_its_own_thread_and_stops_the_job_in_another` in `tests/tests/threads/memory.rs`.
