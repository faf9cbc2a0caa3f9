# A job that had mapped an input on a file server hung after going back

- **Found by** a model that tested restarts on the imitation of NFS.
- **Showed as** a job that said "restart 1" and nothing more. So it did after a drain and after `--resume`.
- **Cause.** Mapping the view again asked `main` for the file's token. The worker had no line yet, and its own thread held the driver's mutex.
- **Fix.** All of `come_back` runs `coherence::without_manager`, where no token is asked for. None is needed while no worker runs. The file's cached pages are dropped instead, as a first grant would have done.
- **Test.** `tests/privileged/restart/1_job_that_has_mapped_an_input_on_a_file_server_hangs_after_going_back`.
- **Cost.** Such an input is read from the server again after going back.
