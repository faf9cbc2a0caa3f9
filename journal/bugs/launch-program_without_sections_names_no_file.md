# A program without a table of sections named no file

- **Found by** a review of the launcher.
- **Showed as** nothing yet. A loop's jobs that differed only in a file which such a program names could have been mixed.
- **Cause.** `constants_of` gave nothing if it found no `.rodata` or no `.dynstr`.
- **Fix.** It then searches the program's segments. One that the user may run but not read still names no file.
- **Test.** `a_program_without_a_table_of_sections_has_constants` in `crates/cli/src/launch/circumstances.rs`.
