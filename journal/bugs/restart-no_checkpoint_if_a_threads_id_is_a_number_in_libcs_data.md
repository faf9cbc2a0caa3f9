# A thread whose id equals a number in libc's data keeps the job from ever taking a checkpoint, as in half of all containers

- **Found by** an independent test of the fixes to `restart`.
- **Showed as** the title says. `--on-failure restart`, and any thread of a worker with an id such as 24, 27, 36, 49, 54, 96, 116, 210, 1272, 1659, 2048, 2112 or 4608 (those of one libc). A container's ids begin at 1. Elsewhere it strikes by chance, and the more often the more workers a job has. It was first seen so, in one of some eighty small jobs, whose SIGTERM left it at checkpoint 0.
- **Cause.** `is_any_owner` in `crates/preload/src/process/checkpoint/threads.rs` takes any seven words of libc's data for a held read-write lock if the first has its two low bits set and the last is a thread's id. Constants and sizes match, and never change.
- **Fix.** All eight words of a held read-write lock must match, and libc's data is not searched for mutexes. No release had the bug.
- **Test.** `tests/privileged/restart/1_no_checkpoint_if_a_threads_id_is_a_number_in_libcs_data`.
