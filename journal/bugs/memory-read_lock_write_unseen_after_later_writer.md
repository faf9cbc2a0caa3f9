# A reader missed an earlier reader's write, though a writer between them saw it

- **Found by** an independent test of the memory model.
- **Showed as** an old value of a slot that had been filled under a read lock.
- **Cause.** A reader's writes are bound to its seat. A writer visits every seat, but a later reader takes only one.
- **Fix.** A writer publishes once it has visited the seats. Under `auto` and `entry` that writes back the locks that it has used since it last did.
- **Test.** `a_reader_sees_what_a_writer_found_that_an_earlier_reader_had_written` in `tests/tests/threads/memory.rs`.
