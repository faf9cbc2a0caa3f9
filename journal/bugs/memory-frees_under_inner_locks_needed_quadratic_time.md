# Frees under inner locks of one long section needed quadratic time

- **Found by** a model that tested memory.
- **Showed as** 3.3 s for 20,000 blocks.
- **Cause.** Each inner section left an entry in the heap's list of blocks that wait for locks, and each call walked that list.
- **Fix.** An unlock joins neighbouring entries whose locks have become the same.
- **Test.** `threads::long_sections::it_frees_blocks_under_an_inner_lock`.
- **Cost.** None.
