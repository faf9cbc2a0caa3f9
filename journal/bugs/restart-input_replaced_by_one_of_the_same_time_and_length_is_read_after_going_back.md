# Going back reads an input that has been replaced by one of the same time and length

- **Found by** an independent test of going back.
- **Showed as** the next job's result, with status 0.
- **Cause.** Length and time excused a file, and `tar` or `cp -p` gives two files the same.
- **Fix.** Its inode and `ctime` must be as they were too, or it is compared ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `an_inputs_old_time_and_length_do_not_excuse_other_bytes` in `tests/tests/restart.rs`.
