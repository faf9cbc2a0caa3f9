# Threads that compute between calls of `rand` run one at a time, 5 to 11 times slower than before

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Four threads each draw a number for every 12 µs of arithmetic.
- **Cause.** Only the borrower of the generator can go on, and each recall added round trips in which nobody worked.
- **Fix.** In part, and no more is possible with the native numbers ([942](../942-turns-at-the-generator.md)). Such threads still take turns, but long ones, so the job takes about as long as one thread would, and not five times that.
- **Test.** None for the speed. The numbers are checked by `threads_that_draw_at_once_draw_the_first_numbers_of_the_sequence` in `tests/tests/threads/libcs_state.rs`.
