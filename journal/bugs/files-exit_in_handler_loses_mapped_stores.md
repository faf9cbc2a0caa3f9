# `_exit` in a handler dropped the stores to a mapped file

- **Found by** an independent test of files and output.
- **Showed as** a file of zeroes, if the thread was in a join, a condition wait or a barrier.
- **Cause.** A worker that is in a call can make no other, so it did nothing.
- **Fix.** [The one ending](../721-one-ending.md) gives the wait up. A barrier cannot be left, so another thread stands in.
- **Test.** `a_handler_that_ends_the_program_in_the_middle_of_a_wait_loses_no_store` in `tests/tests/threads/endings.rs`.
