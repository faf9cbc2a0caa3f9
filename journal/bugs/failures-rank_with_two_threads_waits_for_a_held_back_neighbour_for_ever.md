# A rank that has two threads waits for a neighbour of its data, and so for ever

- **Found by** an independent test of ranks with several threads.
- **Showed as** a hang under `--on-failure continue`, with no fault. Rank 0 writes under `a`, counts with an atomic, and asks for `b`. Rank 1 holds `b`, and is changing another word of that page in an inner section. It waits for the end of rank 0's section.
- **Cause.** Beside other threads a step waits for all held-back bytes of its page, so `step::begin` runs the instruction itself if it knows of any. It missed news that came after its look and before the watch began. And if the news came during the step, the instruction faulted again, and there it did not try.
- **Fix.** Such a rank makes a `Call::TryWatch`, which the worker refuses if it has had that news, and the instruction faults anew. A step that meets such bytes is ended first, and the fault is served like a first one. A page is still shown only by a watch of all of it. A watch with no time to wait was not used, since it would not stand back during another thread's atomic change.
- **Left.** An instruction that the runtime cannot run itself still waits for all of the page.
- **Test.** `news_of_held_back_bytes_does_not_make_a_step_wait_for_its_neighbours` in `tests/tests/ranks.rs`.
