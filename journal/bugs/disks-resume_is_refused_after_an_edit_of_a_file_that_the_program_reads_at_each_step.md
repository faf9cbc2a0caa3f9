# `--resume` is refused after an edit of a file that the program reads at each step

- **Found by** an independent test of `--resume`.
- **Showed as** status 70, after the user had raised the last step in a control file.
- **Cause.** A fix had taken every older input in the working directory for one that is read once.
- **Fix.** One that is read in two intervals is left out. That mixed corrected models with old ones, and was [undone](../3201-whatever-was-read.md).
- **Test.** `tests/privileged/disks/3_resume_names_an_edited_file_that_the_program_reads_at_each_step`.
