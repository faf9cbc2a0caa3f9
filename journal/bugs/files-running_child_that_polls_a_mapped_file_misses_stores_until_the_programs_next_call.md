# A child that polled a mapped file missed the stores until the program's next call

- **Showed as** a child that gave up, and took the old byte.
- **Cause.** A copy was written back only at calls that a child could notice.
- **Fix.** It is also written back by the timer and before waits, with the children suspended ([1620](../1620-a-child-that-polls-a-mapped-file.md)).
- **Test.** `a_child_that_polls_a_mapped_flag_finds_it_while_the_program_computes_or_waits_and_never_before_its_data` in `tests/tests/threads/mapped_files.rs`.
