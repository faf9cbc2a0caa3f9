# An input file became a pipe once the script had read a line

- **Found by** an independent test of the standard streams under `restart`.
- **Showed as** a failed `fseek`, and an empty second pass. In a loop of jobs over one file, the second swallowed all the rest, since libc could not seek back over what it had read ahead.
- **Cause.** Only a file at offset 0 was passed on as one.
- **Fix.** The whole file is passed on, with its offset.
- **Test.** `or_rewinds_to_what_the_script_has_read_even_in_a_removed_file` in `tests/tests/command/standard_files.rs`.
