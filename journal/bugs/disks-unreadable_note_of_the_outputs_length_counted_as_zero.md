# An unreadable note of the output's length counted as 0

- **Found by** a reading of the code.
- **Showed as** a job that was resumed into a file which `>` had emptied.
- **Cause.** Any error in reading the note was taken for its absence.
- **Fix.** Such a note counts as any length. It is synced, and looked for in the present `--data`.
- **Test.** `a_damaged_note_of_the_outputs_length_is_not_taken_for_zero` in `tests/tests/disk/checkpoints.rs`.
