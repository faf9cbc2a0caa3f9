# `drain` lets another program past a lock file, and the job then overwrites that program's record

- **Found by** a model that tried to break a new fix.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** `Proof::check` in crates/preload/src/process/checkpoint/proofs.rs accepts any change after a lossless change of machines, if no lock is held through that very descriptor. Here the lock is on another file. The warden's check of what was looked at under a lock does not stop it, though it does if the job has only read the table.
- **Fix.** Open files may change across a drain only if no worker held any lock at its checkpoint. Otherwise the job stops, as it did before.
- **Test.** `tests/privileged/restart/1_drain_lets_another_program_past_a_lock_file_and_loses_its_update`.
