# A handler that touched a region crashed a Rust rank's second thread

- **Found by** an independent test of recorded loads. 0.3.1 has it too.
- **Showed as** `SIGSEGV`, with no fault, if the thread had not used a region before.
- **Cause.** Handlers run on the alternate stack, and Rust gives each thread one of 8 KB. A thread left that only at a fault outside a handler, so the frames of a signal and of its fault overflowed it.
- **Fix.** The relay leaves it too, and runs the handler on the runtime's stack. That allocates, so it is done only with `lockclock::Heap`, without which no handler may touch a region.
  Replacing the stack within `sigaltstack` would have mapped 8 MB for each thread of every program that links the crate, nodes included.
- **Test.** `a_handler_may_touch_a_region_in_a_rust_ranks_new_thread` in `tests/tests/ranks.rs`.
