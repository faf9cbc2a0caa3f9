# Python's `ThreadPool` kept every checkpoint off

- **Found by** a model that tested the disks.
- **Showed as** a job that began at step 0 after each SIGTERM.
- **Cause.** The pool has a pipe, and no pipe was saved.
- **Fix.** A pipe of which one process has both ends is saved with its bytes, its size and its flags. `tee` copies the bytes, so that taking a checkpoint changes nothing. A thread that waits in `read` on another's descriptor stands still too. A job that stops with no checkpoint says that it would begin again.
- **Test.** `a_pipe_of_which_the_job_has_both_ends_comes_back_with_its_bytes` and `pythons_pool_of_threads_goes_on_after_sigterm`. The tests that put checkpoints off by a pipe now close one of its ends.
- **Cost.** None.
