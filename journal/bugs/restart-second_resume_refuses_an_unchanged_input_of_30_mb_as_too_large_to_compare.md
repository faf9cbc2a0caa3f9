# A second `--resume` refuses an unchanged input of 30 MB as too large to be compared

- **Found by** an independent test of going back.
- **Showed as** status 70 in the third run of a job whose script copies its input into place.
- **Cause.** A resumed warden knew no hashes, so its last checkpoint had only samples.
- **Fix.** It remembers the hash of each file that has passed ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `the_hash_of_a_copy_that_has_passed_is_remembered_for_the_next_checkpoint` in `crates/cli/src/launch/restart/files/inputs.rs`.
