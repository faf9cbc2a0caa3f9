# Threads that call `random` at once draw other numbers than a native run

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Three threads draw 30,000 numbers in all, and their sum differs from that of the first 30,000. In the control they take turns.
- **Cause.** Threads took numbers in batches. When one drew its last, another could still hold earlier ones.
- **Fix.** Batches are gone. One thread at a time borrows the generator itself, and any other recalls it ([830](../830-libcs-state.md)).
- **Test.** `threads_that_draw_at_once_draw_the_first_numbers_of_the_sequence` in `tests/tests/threads/libcs_state.rs`.
