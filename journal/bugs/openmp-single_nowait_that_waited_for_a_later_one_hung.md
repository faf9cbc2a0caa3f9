# A `single nowait` that waited for a later one hung

- **Showed as** a reader and a writer that never ended, since thread 0 ran every `single`.
- **Fix.** The first after a barrier is still thread 0's, and further ones go round the team. That takes no message, where giving each to whoever comes first would cost every thread a round trip. One that waits for a `single` a whole team later still hangs.
- **Then** clang's `single copyprivate` could fall to another thread, whose stack the others may not read, and that stopped a right program. Its call does not show the clause, so thread 0 keeps every `single` of a file that has it.
- **Test.** `a_single_may_wait_for_a_later_one` in `tests/tests/openmp.rs` and `llvm.rs`.
