# Part of a section was seen after a rank had exited while another of its threads was in it

- **Found by** an independent test of ranks with several threads.
- **Showed as** up to a quarter of a table's rows changed, under its mutex, with status 0.
- **Cause.** The exit discarded the section, but its thread ran on, and the rest of it counted as unlocked writes.
- **Fix.** From the moment that a rank begins to leave, no other thread's call or fault returns. One for which other ranks stand still is let finish first.
- **Test.** `an_exit_leaves_no_part_of_anothers_section`, which failed in a third of its runs, and `an_exit_during_anothers_atomic_holds_no_rank_up` in `tests/tests/ranks.rs`.
