# Under `continue`, a store that a fence followed within a section was torn, or deadlocked

- **Found by** an independent test of a mend of the five promises.
- **Showed as** 0xFFFF from stores of 0x00FF and 0xFF00, and two threads that each waited for the other's flag. Neither needs a fault.
- **Cause.** So that a dead holder's store be discarded, a store before GCC's usual fence had been left in its section. But a relaxed or release store is the same instruction as a plain one.
- **Fix.** That mend was undone, since its bug takes a death. That bug is a known one again.
- **Test.** `a_store_that_a_fence_follows_within_a_section_is_whole_and_seen_at_once` in `tests/tests/threads/atomics.rs`.
