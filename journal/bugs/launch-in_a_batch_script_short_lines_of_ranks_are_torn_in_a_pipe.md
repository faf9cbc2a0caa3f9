# In a batch script, short lines of ranks are torn if the output is a pipe, and the status is 0

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** The pipe now has two writers. The first task has the command's descriptor (`take_streams` in crates/launch/src/allocation/task.rs), and `srun` writes the other tasks' lines to the same one. `write_output` in crates/launch/src/nodes/console.rs writes many lines at once, and a pipe keeps a write whole only up to `PIPE_BUF`.
- **Fix.** The first task and the command write to a pipe in whole lines of at most `PIPE_BUF` bytes.
- **Test.** `tests/privileged/launch/2_in_a_batch_script_short_lines_of_ranks_are_torn_in_a_pipe`.
