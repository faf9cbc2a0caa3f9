# Threads still ran as root after `main` had given that up

- **Found by** an independent test of threads programs.
- **Showed as** a thread that opened root's file.
- **Cause.** A thread is a new process, which its node starts.
- **Fix.** The ids and limits that the program has changed are settings, which every thread follows.
- **Test.** `tests/privileged/runtime/2_threads_keep_root_after_setuid`, and `threads_have_the_programs_limits_and_default_attributes` in `tests/tests/threads/one_process.rs`.
