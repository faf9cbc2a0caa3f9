# A checkpoint can fall between the announcing of a child and its start, and the child is then run twice

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank's second thread started a command, and a node was killed. Now and then the job went back, ran the command again, and ended with 0.
- **Cause.** `before_clone` in crates/preload/src/process/checkpoint/rank.rs announces `Change::Spawn`, and the `clone` is made only later, by a stub. A pause may come between the two. That checkpoint finds no child, and its commit drops the `Irreversible` record, so nothing stands for the child that is started just after. By the source, `before_spawn` in services/output/mod.rs has the same gap in threads programs, where pauses are asked for less often.
- **Fix.** A child counts as running from its announcement until its thread's next system call. That failed once more when halting a thread began to ask libc for its mask, which counted as that call. A halted thread now makes no call that is trapped.
- **Test.** `tests/privileged/restart/2_child_is_run_twice_if_a_checkpoint_comes_just_before_its_start`.
