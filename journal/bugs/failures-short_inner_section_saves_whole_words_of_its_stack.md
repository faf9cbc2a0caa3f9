# A dead holder's write was kept beside a short inner section's, on its own stack

- **Found by** an independent test of the limits that the documents admitted.
- **Showed as** two `int`s of one word that were both raised, although the outer section that had raised one was discarded.
- **Cause.** The inner section's one store was watched. But the instructions of the lock functions themselves count towards the 2,048, so the limit was reached before the release. That then took whole every word of the stack that the section had changed at any time. Lazy binding was a wrong guess: `-z now` changed nothing.
- **Fix.** Only the words that have changed after the limit are taken whole.
- **Test.** `a_short_inner_section_saves_only_its_own_bytes_of_a_frame_and_a_long_one_tears_no_counter` in `tests/tests/threads/memory.rs`.
- **Left.** A loop over a volatile local reaches the limit after 150 to 200 turns. A store that comes after that still takes its neighbours with it. That is a known bug.
