# One dead machine kept a job under `restart` from starting

- **Found by** an independent test of the command.
- **Showed as** status 1 and "the job cannot start without", though the same crash a second later would have cost only a restart.
- **Cause.** The first incarnation needed every machine.
- **Fix.** The command tells the wardens which machines have not answered over ssh, and the first of the rest founds the job if they are a majority. A job that resumes may lack only one, since two may be all that have its last checkpoint.
- **Test.** `tests/privileged/launch/2_one_dead_machine_in_the_list_keeps_a_job_under_restart_from_starting`.
