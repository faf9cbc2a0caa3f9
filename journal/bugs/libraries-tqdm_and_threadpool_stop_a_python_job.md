# tqdm and ThreadPool stopped a Python job

- **Found by** a trial of common libraries.
- **Showed as** a stop with status 70.
- **Cause.** Their locks are named semaphores, which existed in one process only.
- **Fix.** One that is unlinked becomes the job's ([1611](../1611-what-pythons-packages-do.md)).
- **Test.** `a_thread_pool_puts_off_no_checkpoint` and `the_thread_of_a_progress_bar_comes_back` in `tests/tests/revival/python.rs`.
