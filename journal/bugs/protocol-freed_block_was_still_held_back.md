# The next user of a freed block waited for the section that had filled it

- **Found by** running `memory/scratch.c` under `release` and `continue`, where it had run only under `auto`.
- **Cause.** A thread filled 9 MB within a section and handed the block over, so its bytes were held back. The taker freed it, was dealt it again, and stored to it. A store over held-back bytes need not wait only if their stamps have been told, which for so many they are not. The first thread was waiting for the second.
- **Fix.** Each held-back page is told with its latest stamp. Nobody waits for a page whose tombstone is as late.
- **Test.** `held_back::nobody_waits_for_them_once_their_page_is_freed`, and `memory::an_outer_unlock_does_not_overwrite_the_next_life_of_a_block`.
