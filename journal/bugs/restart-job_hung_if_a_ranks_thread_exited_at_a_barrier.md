# A job hung if a rank's thread exited while another was at a barrier

- **Found by** an independent test of `restart`.
- **Showed as** a checkpoint that was put off, and then ranks that never finished. Or a pause never ended.
- **Cause.** There were two. A warden told some workers to prepare before it found that another had ended. Their answers came after the order to go on, so it no longer took them for running, and never asked them to pause. And a rank that exited at a barrier did not wait for the end of a pause, so its warden waited for its answer for ever.
- **Fix.** A warden tells all its workers to prepare, or none. An exit at a barrier waits for the pause, as any other does.
- **Test.** `a_thread_may_exit_near_a_checkpoint_while_its_rank_is_at_a_barrier`, in `ranks`.
