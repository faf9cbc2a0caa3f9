# A raw `execve` in a section left its atomic count without the entry

- **Found by** an independent test of ranks with `--data`.
- **Showed as** a list with a length of 1 and no entry, after a barrier that gave 0, with status 0.
- **Cause.** In a job that outlives its ranks, an exit with status 0 counted as leaving in good order, although the registry knew that the rank's section was cut.
- **Fix.** The coordinator stops the job if such a rank ends without having left.
- **Test.** `so_does_a_raw_exec_in_a_cut_section_of_a_job_that_outlives_its_ranks` in `tests/tests/ranks/unwatched.rs`.
