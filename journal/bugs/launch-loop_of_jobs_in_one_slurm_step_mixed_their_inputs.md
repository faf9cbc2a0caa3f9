# After one failure, a loop of jobs in one Slurm step mixed the ranks of different jobs

- **Found by** an independent test of the command.
- **Showed as** totals of 13 and 130 for 4 and 40, with status 0.
- **Cause.** Like commands had one identity, so the next command of a machine that had left was taken into the job that was still running.
- **Fix.** Each task counts its commands, and one that is early waits for the end of the job before ([1190](../1190-jobs-that-follow-each-other.md)). With `--host-index` the bug stays.
- **Test.** `a_machine_that_leaves_one_job_of_a_loop_waits_for_the_next` in `tests/tests/command/slurm.rs`.
