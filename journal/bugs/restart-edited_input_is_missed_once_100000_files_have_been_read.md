# Going back missed the edit of an input, once a machine had read 100,000 files

- **Found by** an independent test of `restart`.
- **Showed as** the next job's answer, with status 0.
- **Cause.** At its limit the recorder left further readings out, and did not say so.
- **Fix.** The limit is 400,000, and a checkpoint is tried at half of that. If it is reached all the same, the log says so, and a failure stops the job unless its files are trusted. The log can take four times the memory.
- **Test.** `a_checkpoint_is_asked_for_before_readings_are_left_out_and_going_back_is_refused_after` in `crates/cli/src/launch/restart/files/recorder/tests.rs`.
