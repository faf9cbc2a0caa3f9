# With `continue`, results in a local array were mixed with dead frames

- **Found by** an independent test of the memory model.
- **Showed as** 850 wrong results of 16,384.
- **Cause.** The frames were unlocked writes, which no plain mutex passed on in such a job.
- **Fix.** Every mutex passes them on, and under `entry` too.
- **Test.** `frames_outside_any_section_do_not_show_in_a_later_local_array` in `tests/tests/threads/memory.rs`.
