# Flushed text was overtaken by a write to `main`'s duplicate of the output

- **Found by** an independent test of files and mappings.
- **Showed as** a value before its label.
- **Cause.** A proxy did not send its thread's unfinished line first.
- **Fix.** It does, if its stream leads to the job's output.
- **Test.** `flushed_text_comes_before_a_write_to_a_duplicate_of_the_output` in `tests/tests/threads/endings.rs`.
