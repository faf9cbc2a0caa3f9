# Output that waited in Slurm for a slow reader was lost with `main`'s machine

- **Found by** an independent test of the command.
- **Showed as** 10,800 missing lines, and a report with status 0.
- **Cause.** Output counted as shown once it was in the pipe to `slurmstepd`, which queues about a megabyte on that machine.
- **Fix.** It counts once `srun`'s machine has acknowledged it. [1250](../1250-output-that-waits-in-slurm.md) has the design, and the cases in which that cannot be known.
- **Test.** `output_that_waits_on_the_first_machine_for_srun_does_not_count_as_shown` in `tests/tests/command/slurm.rs`.
