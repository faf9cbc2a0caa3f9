# A new tally counted as synced

- **Found by** `make soak`, in `disks/1_power_is_cut_at_random_moments`, once in three rounds at a load of 100.
- **Showed as** a `--resume` that stopped with "another program has added to" the job's own file. Nothing was lost.
- **Cause.** After a power cut, a file that the job has made passes if its time is within 2 s of the tally's last entry on the disk. A tally was synced once a second, counting from its making, so for its first second the disk had no entry. The file's earlier time stood in for that, and may be of any age.
- **Fix.** The first entry is synced. That is one sync more for each machine and checkpoint, with `--data`.
- **Test.** `disks/2_power_cut_just_after_the_first_write_in_a_while_stops_the_resume`, which failed 3 of 3 runs before.
