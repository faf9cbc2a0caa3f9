# A checkpoint reads the whole of every file that a rank has mapped into the warden's memory, and `/dev/zero` without end

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank had mapped one page of a 16 GB file, and its warden passed 1 GB at the first checkpoint.
- **Cause.** `hash_of` in crates/cli/src/launch/restart/process.rs calls `fs::read` on each mapping's path, from `Area::backing`. It is meant for programs and libraries, and is not charged to the `Budget`. `greet` in workers.rs does it again on the machine that revives the rank.
- **Fix.** Only the mapped bytes are hashed, a megabyte at a time. `/dev/zero` counts as anonymous memory, and any other device puts the checkpoint off.
- **Test.** `mappings_that_take_no_memory_take_none_in_a_checkpoint_or_after_it` in `tests/tests/revival.rs`.
