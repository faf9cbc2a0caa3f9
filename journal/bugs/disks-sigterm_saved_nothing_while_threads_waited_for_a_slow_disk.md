# SIGTERM saved nothing while threads waited for a slow disk

- **Found by** a model that tested the disks.
- **Showed as** "stopped at checkpoint 0", with 32 threads that write files and syncs of 100 ms.
- **Cause.** The threads stood in line for the undo log, and the pause gave up after a second.
- **Fix.** With `--data` that second begins again at each new record, for up to 20 s.
- **Test.** `privileged/disks/3_sigterm_saves_nothing_while_threads_wait_for_a_slow_disk`.
- **Cost.** A worker that never stands still and keeps changing files holds the others up for 20 s at each attempt.
