# `ftell` gives 0 after `fopen(name, "a")`, in a thread that has closed a standard descriptor

- **Found by** an independent test of the fixes of files.
- **Showed as** the title says. No fault. A thread closes descriptor 0, and opens a file that is not empty with `"a"`. `ftell` gives 0 and not its size, so the program writes its heading again. By the same route the stream counts as another thread's: with `"w,ccs=UTF-16LE"` and `fputws`, or with `freopen`, the job is stopped.
- **Cause.** `open_by_descriptors_name` in `streams/functions.rs` uses `open` and `fdopen`. glibc's `fopen` seeks to the end for `"a"`, but its `fdopen` does so only if it had to add `O_APPEND` itself.
- **Fix.** The descriptor is moved to the file's end before the stream is made. A stream that is opened by this route still counts as another thread's, so `ccs=` and `freopen` stop the job.
- **Test.** `tests/privileged/files/2_fopen_for_append_is_at_offset_0_after_a_thread_closed_its_input`.
