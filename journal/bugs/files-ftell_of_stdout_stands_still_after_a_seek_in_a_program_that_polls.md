# After a seek in standard output, `ftell` stands still in a program that polls

- **Found by** an independent test of files.
- **Showed as** records that overwrote each other, with status 0.
- **Cause.** Such a program's finished output is taken out of libc's buffer. The offset that libc remembers after a seek did not count those bytes.
- **Fix.** libc is made to forget that offset whenever bytes are taken.
- **Test.** `a_program_that_polls_knows_its_place_in_standard_output` in `tests/tests/threads/libcs_state.rs`.
