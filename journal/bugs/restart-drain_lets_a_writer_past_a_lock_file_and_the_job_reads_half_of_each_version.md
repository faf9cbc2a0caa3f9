# `drain` lets a writer past a lock file, and the job reads a part of each version of its input

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** After a lossless change, `check_inputs` in crates/warden/src/files/inputs.rs and `Proof::check` in crates/preload/src/process/checkpoint/proofs.rs skip every file that is not locked itself.
- **Fix.** Open files may change across a drain only if no worker held any lock at its checkpoint. Otherwise the job stops, as it did before.
- **Test.** `tests/privileged/restart/1_drain_lets_a_writer_past_a_lock_file_and_the_job_reads_half_of_each_version`.
