# Under `restart`, a machine that was cut off from one job draws the next job into that dead one, and the next fails

- **Found by** an independent test of `restart`.
- **Showed as** the title says. `--host-index`, or one Slurm step, with a script that runs one command after another. A machine is cut off for a few seconds, and the first job rightly ends with 0 without it. The cut heals while the others wait in the second job.
- **Cause.** In `Agreement::handle_beat` in `crates/protocol/src/restart/agreement.rs`, a warden that has no incarnation enters any that it hears of, even from one member that has lost its majority, and never leaves it. The known `2_next_job_never_forms_after_one_lost_packet` is in the nodes' code.
- **Fix.** A beat says whether its sender has lost the majority. A warden that is in no job yet pays no heed to such a one.
- **Test.** `tests/privileged/launch/2_machine_cut_off_from_the_last_job_ruins_the_next_under_restart`.
