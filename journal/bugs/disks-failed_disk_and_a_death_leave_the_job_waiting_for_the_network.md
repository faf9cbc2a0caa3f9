# A failed disk and a death left the job waiting for the network

- **Found by** an independent test of stopping and resuming.
- **Showed as** a wait of ten minutes, with no word of the disk.
- **Cause.** A warden that cannot write falls silent until the next incarnation, and without it there was none.
- **Fix.** It names the disk and leaves when fewer than half of the members are left. The others then find that no majority can come back.
- **Test.** `tests/privileged/disks/3_failed_disk_and_a_death_leave_the_job_waiting_for_the_network`.
