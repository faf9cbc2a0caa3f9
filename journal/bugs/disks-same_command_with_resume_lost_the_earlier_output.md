# The same command with `--resume` lost the earlier output

- **Found by** an independent test of `--resume`.
- **Showed as** a file of results without its first part, and status 0. The job had advised the same command, whose `>` emptied the file.
- **Cause.** The file that takes the output was not among those that are checked.
- **Fix.** The advice now says to use `>>`, and a job is not resumed into that file if the shell has emptied it. lockclock cannot keep the shell from doing that, and has no copy of what it has shown. The manifest has the file's name.
- **Test.** `a_job_is_not_resumed_into_the_output_file_that_the_shell_has_emptied` in `tests/tests/disk/checkpoints.rs`.
