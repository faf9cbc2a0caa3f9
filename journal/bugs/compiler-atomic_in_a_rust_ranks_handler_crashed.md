# A private atomic in a Rust rank's handler crashed if all signals were blocked

- **Found by** an independent test of the traps on atomics.
- **Showed as** SIGSEGV.
- **Cause.** The trap's signal was blocked.
- **Fix.** No handler's mask has the signals of faults.
- **Test.** `a_rust_ranks_handler_may_use_a_private_atomic_with_all_signals_blocked` in `tests/tests/ranks.rs`.
