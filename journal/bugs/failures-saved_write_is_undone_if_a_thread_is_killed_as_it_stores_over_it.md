# A saved write was undone if a thread was killed while it stored over it

- **Found by** an independent test of `continue`.
- **Showed as** a word with its value from before both writes, after one kill in three.
- **Cause.** For a store over held-back bytes the node stamped the old bytes anew, and only then were the new ones handed in.
- **Fix.** The new bytes go to the image first, and are then stamped. If the holder's unlock has come in between and replaced any, they are stored again (`hand_in` in `runtime/borrowing.rs`).
  A thread that is killed between the steps may leave some bytes of its store, as it may of any that it has not published.
- **Test.** `nor_does_one_that_is_killed_in_the_middle_of_such_a_store` in `tests/tests/threads/failures.rs`.
