# A thread lost the updates of a mapping that another thread's child from `popen` shared

- **Found by** an independent test of files and mappings.
- **Showed as** 100 of 200 additions under `flock`, with status 0.
- **Cause.** Threads knew of each other's children only from a list of their ids, which `popen` and `system` do not give. And a thread that had not yet heard of any new child took it to be absent.
- **Fix.** Such children are counted, and so is any that is being started (`crates/preload/src/base/unlisted_children.rs`). A thread looks for news of one before a file lock, and after each wait.
- **Cost.** Two sections for each `popen` or `system`, and a further publication for each file lock beside a shared mapping. While such a child runs, all threads keep mappings in step, where only its parent did.
- **Test.** `a_thread_takes_turns_at_a_mapping_with_a_shell_that_another_has_started` in `tests/tests/threads/endings.rs`.
