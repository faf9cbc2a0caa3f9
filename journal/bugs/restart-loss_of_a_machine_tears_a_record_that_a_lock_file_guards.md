# The loss of an idle machine tears a record that a separate lock file guards

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A lock file guarded only what the job had looked at under it, and not what it had written.
- **Fix.** It also guards what the job has appended to or changed in place, if programs take turns with that lock (crates/warden/src/files/turns.rs). The job stops if another has changed such a file while the lock was free.
- **Test.** `tests/privileged/restart/1_loss_of_a_machine_tears_a_record_that_a_lock_file_guards`.
