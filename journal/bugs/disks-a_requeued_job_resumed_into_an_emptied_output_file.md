# A job that Slurm requeued resumed into an emptied output file

- **Found by** an independent test of `--data` under Slurm.
- **Showed as** status 0, and a `slurm-N.out` without all that had been printed before the checkpoint.
- **Cause.** A file counted as emptied only if it was quite empty and not open for appending. Slurm opens it with `O_TRUNC | O_APPEND`, and a script may print first.
- **Fix.** The checkpoint has a least length and the first line, and `--resume` refuses a file that lacks either ([1760](../1760-what-counts-as-shown.md)).
- **Test.** `but_not_into_a_file_that_has_lost_its_output`.
