# `openlog`, `setlogmask`, the program's name and `error_print_progname` held only for the thread that set them

- **Found by** an independent test of threads programs.
- **Showed as** a thread's messages under another name, or lost.
- **Cause.** They are libc's private globals.
- **Fix.** The variables are a setting. The choices for the log are a record, which a thread puts in force before it logs.
- **Test.** `every_thread_complains_and_logs_under_the_programs_name` in `tests/tests/threads/libcs_state.rs`.
