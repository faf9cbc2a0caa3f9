# The loss of a machine ended a job that wrote its results to a file server

- **Found by** a model that tested restarts on the imitation of NFS.
- **Showed as** status 70 at about every second loss of power: "a machine has fallen silent as the job was making, changing or removing a name".
- **Cause.** Nothing fenced a late creation, rename or removal there, and a creation counted as under way for up to 40 ms.
- **Fix.** Those calls go through a folder that going back removes ([3262](../3262-gates-on-a-file-server.md)). The end of any other is logged at once. `mkdir` is still open.
- **Test.** `1_on_nfs_no_late_request_of_a_silent_machine_reaches_the_jobs_files` and `1_loss_of_a_machine_ends_a_job_that_writes_its_results_to_a_file_server` in `tests/privileged/restart`, and the tests of `crates/warden/src/files/gates.rs`.
- **Cost.** Four more requests for each new file, and one for each rename. Other programs can find a renamed file under neither name for a moment.
