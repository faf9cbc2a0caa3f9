# The second threads of two ranks saw two atomics in opposite orders

- **Found by** a reading of the code.
- **Showed as** a disagreement in 7 of 300 rounds, where each reader shared a node with one writer.
- **Cause.** Only one thread of a rank stands still while a change is published.
- **Fix.** All atomics of ranks have one lock, so a change is complete before the next begins.
- **Cost.** Changes of different words no longer overlap. Each held all other ranks already.
- **Left.** With `continue` or `--data` each word keeps its own lock, since an atomic may wait there for held-back bytes. That is a known bug.
- **Test.** `the_second_threads_of_ranks_see_atomics_in_one_order` in `tests/tests/ranks.rs`.
