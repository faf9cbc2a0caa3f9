# With `--profile`, a thread that a checkpoint found in a critical section dies of SIGSEGV as it is brought back

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job ended with 70: "the main thread on node 0 was killed by signal 11".
- **Cause.** `freeze` in crates/lockclock/src/runtime/freeze.rs takes the locks and makes the unsent stores again (`redo`). For a profile, each such call and fault looks for its place by unwinding the stack (`origin_of`, `locate` and `callers` in runtime/site.rs). But the program's frames are shared memory, and are among the stores that have yet to be made again. So the unwinder takes the stack's old contents for return addresses.
- **Fix.** The stack is not unwound while a section's stores are made again.
- **Test.** `a_profiled_thread_comes_back_within_its_section` in `tests/tests/revival.rs`. The crash depends on how the stack is laid out: neither this test nor the first script showed it in the `quick` profile of 0.3.0.
