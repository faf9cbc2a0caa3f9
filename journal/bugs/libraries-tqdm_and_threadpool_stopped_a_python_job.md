# tqdm and `ThreadPool` stopped a Python job, and tqdm kept it from going back

- **Found by** an independent test of common libraries.
- **Showed as** status 70: "used another thread's named semaphore". Under `restart` no checkpoint was taken, and a failure ended the job with "mapped a file that it may write".
- **Cause.** Every lock of `multiprocessing` is a named semaphore that is unlinked at once. It existed in one process only, and no checkpoint could keep its mapping.
- **Fix.** A semaphore that is unlinked while nobody else has it becomes the job's ([1711](../1711-unlinked-semaphores.md)).
- **Test.** `threads_share_the_locks_of_multiprocessing` in `tests/tests/python.rs`, and `a_lock_of_pythons_multiprocessing_is_saved_and_need_not_be_undone` in `tests/tests/revival/pauses.rs`.
