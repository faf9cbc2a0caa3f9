# Under Slurm and `restart`, the start of a line of output was lost

- **Found by** two independent tests, of the command and of the operator's tools.
- **Showed as** `as 1000980` for `shot 980 has 1000980`, with status 0, after the loss of `main`'s machine, or when a batch job that Slurm had ended was resumed.
- **Cause.** `slurmstepd` keeps an unfinished line until its task ends. A checkpoint's output nearly always ends within a line, and all of it counted as shown.
- **Fix.** Where a task's output is a pipe, what follows the last newline stays in the manifest (`Manifest::unfinished`), until a later checkpoint or the program's end. A long line is let out
  in pieces of 64 KB, so the manifest stays small, and Slurm, which passes on such a line in pieces of 1 KB, keeps none of it.
- **Test.** `a_line_that_is_unfinished_at_a_checkpoint_outlives_the_first_machine` in `tests/tests/command/slurm.rs`.
