# An assignment to a whole `volatile` struct handed over stale data

- **Found by** an independent test of the compiler wrappers.
- **Showed as** millions of stale points after the flag, with status 0.
- **Cause.** Compilers make it a `memcpy`, a `memset` or a string instruction, which the wrapper passed over.
- **Fix.** [The runtime is called before and after the copy](../1811-volatile-that-compilers-hide.md), and passes the thread's writes on each time.
- **Test.** `an_assignment_to_a_whole_volatile_struct_hands_data_over` in `tests/tests/threads/marked_atomics.rs`, and `an_assignment_to_a_whole_volatile_object_is_seen` in `tests/tests/compiler/accesses.rs`.
