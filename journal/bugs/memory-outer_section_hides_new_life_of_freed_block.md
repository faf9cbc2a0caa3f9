# An outer section hid a block's next life

- **Found by** an independent test of the memory model.
- **Showed as** a reply that read as the scratch block which its reader had handed over.
- **Cause.** A worker's unreleased bytes were laid over every copy of their page, whatever their stamps.
- **Fix.** An inner unlock saves them first. Where sections must stay whole, the worker asks its node which of them have been overwritten or discarded. [Entry 701](../701-time-and-new-lives.md) has the cost.
- **Test.** `an_outer_section_does_not_hide_the_next_life_of_a_block` in `tests/tests/threads/memory.rs`.
