# Output that threads wrote in turn came in another order

- **Found by** an independent test of files and output.
- **Showed as** `2,5` and `0,3,6,9,...` for two rows of numbers, and permuted doubles.
- **Cause.** An unlock sent an unfinished line only if its own section had added to it.
- **Fix.** Every unlock sends all. A line with an unlock in its middle is now whole only if no other thread prints meanwhile, as in one process.
- **Test.** `threads_that_take_turns_print_one_line_in_order` in `tests/tests/threads/endings.rs`.
