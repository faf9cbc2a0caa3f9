# In a batch script, `<in` and `>out` become pipes, so a program that rewinds them gives a wrong answer with 0

- **Found by** a model that tested how jobs are launched.
- **Showed as** a wrong answer: see the case for its trigger.
- **Cause.** `enter` in crates/launch/src/allocation.rs replaces the command by `srun`, which copies its own streams to and from pipes of the tasks. Each task's `Ends::own` then finds pipes, and knows nothing of the user's files.
- **Fix.** The first task takes the command's own streams. On another machine it opens the input's file anew, and a seek in what is still a pipe stops the job.
- **Cost.** One variable and one local socket for each job. From a login machine, a pipe is still read ahead.
- **Test.** `tests/privileged/launch/1_in_a_batch_script_redirected_files_become_pipes_and_the_answer_is_wrong`.
