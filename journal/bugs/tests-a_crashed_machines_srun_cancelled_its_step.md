# A crashed machine's `srun` woke up, and cancelled its step

- **Found by** repeating the privileged cases.
- **Showed as** "waited in vain for the job's end" in `1_output_is_thrown_away_once_the_machine_of_a_batch_script_has_crashed`, in 6 of 153 runs under load.
- **Cause.** The test's. It stopped the machine's processes, and killed the parents first. The kernel continues a process group that becomes an orphan, so `srun` could run once more, and had Slurm kill the other tasks.
  Five of the six logs say so. With 50 ms between the kills, 4 runs of 4 failed, and none of 4 in the other order.
- **Fix.** Children are killed first. The workload, limits and verdict are unchanged.
