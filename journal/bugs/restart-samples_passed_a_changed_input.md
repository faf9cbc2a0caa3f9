# Samples passed a changed input, and a poll under a lock was never compared

- **Found by** cases that change one byte of a growing file, and one that polls for a shot's mark.
- **Showed as** another value after going back, or a shot that was done twice, with status 0.
- **Cause.** What could not be compared was excused.
- **Fix.** Each input needs a proof, and every look counts ([2583](../2583-an-input-needs-a-proof.md)).
- **Test.** `revival/inputs.rs`, `revival/file_locks.rs`, and `privileged/restart/3_change_*`.
