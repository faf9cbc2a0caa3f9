# SIGTERM that also ended `tee` gave 141, and no word of the checkpoint

- **Found by** an independent test of `--data`.
- **Showed as** status 141 for `lockclock run ... | tee log`, so a script that resumes on 143 did not.
- **Cause.** The last checkpoint's output could not be written, which ended the job as SIGPIPE would.
- **Fix.** Once SIGTERM has come, such output is kept for `--resume`, and the job stops as usual.
- **Test.** `output_whose_reader_sigterm_has_ended_is_kept_for_the_next_job` in `tests/tests/disk/checkpoints.rs`.
