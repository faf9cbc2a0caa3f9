# `--resume` took back an atomic store, and kept the flag that announced it

- **Found by** an independent test of `--data`.
- **Showed as** a queue of length 1 with no entry.
- **Cause.** Each word was judged by itself.
- **Fix.** A rank's open changes stand or fall together ([2140](../2140-what-a-resume-may-take-back.md)).
- **Test.** `all_of_a_sections_changes_stand_if_another_rank_has_loaded_one` in `tests/tests/faults/cuts.rs`.
