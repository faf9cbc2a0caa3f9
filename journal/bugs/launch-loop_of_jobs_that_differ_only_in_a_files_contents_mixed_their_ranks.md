# A loop of jobs that differ only in a file's or pipe's contents mixed their ranks

- **Found by** the fix for loops whose jobs differ in directory or variables.
- **Showed as** a wrong answer: with `--host-index`, a killed command's successor was taken into the running job, whose total was 13 and not 4.
- **Cause.** The comparison of a machine's two commands read no file or pipe.
- **Fix.** It compares their pipes, and the files that they name or have nearby ([1470](../1470-what-a-loop-can-change.md)).
- **Test.** `so_does_one_whose_file_has_other_contents` and its neighbours in `tests/tests/command/loops.rs`.
