# Double-checked locking showed a flag before its data, in ranks and under `continue`, even with `--consistency release`

- **Found by** an independent test of atomics.
- **Showed as** the old value behind a flag that was set, and status 0.
- **Cause.** Stores are not ordered within sections there. A section's pages reached the nodes one by one, while the readers ran.
- **Fix.** Under `release`, a section that has written is saved and published at its unlock or wait, while all other workers stand still (`show_section` in `runtime/ordering.rs`).
- **Cost.** Each such unlock takes two more exchanges with every machine, and waits for one that is paused. Five ranks that counted under one mutex were three to four times slower, and in one run with `continue` over ten times. Those are single runs on a loaded machine. `LOCKCLOCK_STORES=unordered` avoids it.
- **Left.** Under `auto` it is as it was ([1172](../1172-release-stores-under-auto.md)). Outside `continue`, a post, a barrier or an atomic within a rank's section still saves it so far with nobody standing still.
- **Test.** `under_release_a_flag_that_is_stored_in_a_section_is_seen_after_its_data` in `tests/tests/ranks.rs`.
