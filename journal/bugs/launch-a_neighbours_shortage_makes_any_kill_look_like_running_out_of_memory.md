# After any other program has run out of memory, a kill is blamed on the job's memory

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `kills` in `crates/launch/src/shortage.rs` reads the whole machine's `oom_kill`, and `listen` in `nodes/local.rs` compares that with its value at the node's start, perhaps days before.
- **Fix.** Only a kill of the last 6 to 12 s counts.
- **Cost.** One thread that sleeps.
- **Test.** `tests/privileged/launch/3_a_neighbours_shortage_makes_any_kill_look_like_running_out_of_memory`.
