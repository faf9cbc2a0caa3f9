# The next holder saw half the section of a rank that had exited in it after an atomic

- **Found by** an independent test of the core.
- **Showed as** a debit without its credit, and status 0.
- **Cause.** An atomic, a post or a barrier saves a section so far. The exit discarded only the rest, and the lock was granted again.
- **Fix.** Such an exit leaves a mark in the lock, in C and in Rust, and tells every node that there are marks (`runtime/barred.rs`). A try then fails, a timed lock times out, a robust mutex gives `EOWNERDEAD`, and
  an endless wait stops the job. A section of which only an atomic's own change has been saved is discarded as before. To stop the job at the exit would have struck programs in which nobody wants the lock again.
- **Cost.** Each lock of a rank looks at its worker's state once more. After such an exit, each also reads its own first word.
- **Left.** No mark is left by a raw `exit_group`, or by a handler that exits while its rank waits at a barrier.
- **Test.** `an_exit_after_part_of_a_section_is_saved_leaves_its_locks_locked` and `a_rust_rank_is_not_given_the_half_section_of_one_that_has_exited` in `tests/tests/ranks.rs`.
