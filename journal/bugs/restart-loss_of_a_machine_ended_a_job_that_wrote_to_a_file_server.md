# The loss of a machine ended a job that wrote its results to a file server

- **Found by** a model that tested restarts on the imitation of NFS.
- **Showed as** status 70 at about every second loss of power: "a machine has fallen silent as the job was making, changing or removing a name".
- **Cause.** Nothing fenced a late creation, rename or removal there, and a creation counted as under way for up to 40 ms.
- **Fix.** In part. A creation goes through a folder that going back removes ([3262](../3262-gates-on-a-file-server.md)), and the end of any other call is logged at once. Renames, removals and `mkdir` are still open ([3263](../3263-a-rename-stays-one-request.md)).
- **Test.** `1_on_nfs_no_late_request_of_a_silent_machine_reaches_the_jobs_files` in `tests/privileged/restart`.
- **Cost.** Four more requests for each new file.
