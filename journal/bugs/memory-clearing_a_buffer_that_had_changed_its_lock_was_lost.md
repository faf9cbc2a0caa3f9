# Clearing a buffer that had changed its lock was lost

- **Found by** an independent test of the memory model.
- **Showed as** 4,096 points with their old values, after a barrier and under their mutex.
- **Cause.** Under `auto`, the default of ranks, the clearing rank still saw zeroes, so its stores changed nothing.
- **Fix.** Ranks get `release` by default. [Entry 1820](../1820-release-for-ranks.md) has the attempt within `auto`.
- **Test.** `by_default_a_buffer_that_has_changed_its_lock_can_be_cleared` in `tests/tests/ranks/waiting_threads.rs`.
