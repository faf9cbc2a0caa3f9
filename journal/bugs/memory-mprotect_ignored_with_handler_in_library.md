# `mprotect` is ignored without a word when the SIGSEGV handler lies in a library

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A library protects pages to count those that are written, and counts 0 of 3. The control protects nothing. With the same code in the executable, the job is stopped as documented.
- **Cause.** `refuse_awaited_faults` in `crates/preload/src/services/mappings/mod.rs` asks only whether the handler is in the executable.
- **Fix.** To make shared memory read-only also stops the job if the handler lies in a library that uses `mprotect`, as it does for the executable's. Guard pages do not. The case stays among the known bugs, since its script asks for the native count.
- **Test.** `a_library_that_awaits_faults_stops_the_job` in `tests/tests/threads/libcs_state.rs`.
