# A rank that has read a million scattered pages of a large, empty table cannot be brought back

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job ended with 70: "rank 0 on node 0 was killed by signal 11".
- **Cause.** `write` in crates/preload/src/process/checkpoint/script.rs makes a step of 64 bytes for each run of pages, and `run` copies them into `layout::SCRIPT`, which has 63 MB for them, with no check. Its comment counts mappings, not runs. `written` in crates/cli/src/launch/restart/process.rs also takes the kernel's shared page of zeroes for the rank's own. So by the source a smaller table comes back as real memory, which `afford` has not counted, since zeroes take nothing in a checkpoint.
- **Fix.** Pages that have only been read are left out. The script has room for 67 million steps, and its size is checked.
- **Test.** `mappings_that_take_no_memory_take_none_in_a_checkpoint_or_after_it` in `tests/tests/revival.rs`.
