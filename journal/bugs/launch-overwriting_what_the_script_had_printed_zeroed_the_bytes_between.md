# Overwriting what the script had printed zeroed the bytes between

- **Found by** an independent test of the fixes of standard streams.
- **Showed as** zeroes in a heading, with status 0.
- **Cause.** The spool has zeroes in place of the earlier bytes, and a change is passed on from its first byte to its last.
- **Fix.** If such a change has a zero among those bytes, the job stops with the file untouched. A zero that is written at either end of a change there is still missed.
- **Test.** `so_does_filling_in_two_fields_of_what_the_script_has_printed` in `tests/tests/command/standard_files.rs`.
