# Three less common calls answer for one thread's process, without a word

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A thread called `getopt`, or asked for its OpenMP affinity.
- **Cause.** `optind` was copied to a new thread and never back, and `omp_capture_affinity` was libgomp's, which knows of no team here.
- **Fix.** `getopt`'s variables are a setting, and the team's fields of an affinity format are filled in before libgomp sees it. `hsearch` was mended before.
- **Test.** `what_one_thread_registers_with_libc_holds_for_all` and `the_affinity_format_knows_the_team` in `tests/tests/threads/libcs_state.rs`.
