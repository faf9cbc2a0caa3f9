# A saved write was undone if a thread was killed while it stored over it

- **Found by** an independent test of `continue`.
- **Showed as** words with their value from before both writes, after about one kill in three.
- **Cause.** For a store over held-back bytes the node first stamped the old bytes anew, and the new ones followed in a second step.
- **Fix.** One request carries the bytes, and the node stores and stamps them together ([1350](../1350-a-store-and-its-stamp.md)).
- **Test.** `crates/sim/tests/scripted/overwrites.rs`, and `nor_does_one_that_is_killed_in_the_middle_of_such_a_store` in `tests/tests/threads/failures.rs`.
