# Threads stayed in a folder that had been renamed

- **Found by** an independent test of threads programs.
- **Showed as** later steps' results written over the first's.
- **Cause.** A change was known by the path alone, which was the same again.
- **Fix.** Every `chdir` that succeeds is posted, and followed.
- **Test.** `a_plain_mutex_hands_over_what_its_holder_has_set_for_the_process` in `tests/tests/threads.rs`.
