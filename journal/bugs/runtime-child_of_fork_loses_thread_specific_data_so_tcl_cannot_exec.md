# Between `fork` and `exec` a child has no thread-specific data, so Tcl's `exec` stops the job

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault, no thread. In the child `pthread_getspecific` gives null, and `pthread_setspecific` gives `EINVAL`. Fork handlers of real programs use them: `echo 'puts [exec echo hi]' > a.tcl; lockclock run -- tclsh a.tcl` prints "unable to set global TSD value", and the job stops, blaming a `fork` without `exec`. In the control the parent uses the key.
- **Cause.** `become_child` clears `ACTIVE`, so `keys::is_ours` is false and libc is given a key of 1,024 or more. In the same way the child's `rand` starts again from seed 1, its `strtok` crashes, and its `pthread_once` stops the job. Python's `subprocess.run(..., preexec_fn=os.setsid)` stops the job with the same message, which was not traced. So does a child that gives up before its `exec`, as Rust's `Command` does for a missing `current_dir`, since `child::serve` refuses any that has not tried one.
- **Fix.** Keys, the generators, `strtok`, `pthread_once` and local statics go on with the child's copy of their state, under no lock. A child may also wake a futex, as libc's `pthread_once` does.
- **Test.** `a_child_has_its_parents_keys_generators_and_initialisations` in `tests/tests/threads/libcs_state.rs`.
