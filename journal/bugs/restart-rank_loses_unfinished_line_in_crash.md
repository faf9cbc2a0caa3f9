# Under `restart`, a rank's last, unfinished line of output is lost when it crashes

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank gives "began\nstep 7 of 9" to `write`, and aborts. The control does the same under `stop`, which shows it all.
- **Cause.** The unfinished line is held in the rank's own process, so that it is part of the checkpoint, and only an exit sent it.
- **Fix.** A rank sends that line before a fault, `abort` or a like signal of its own ends it. The other ranks are killed, and still lose theirs.
- **Test.** `a_rank_that_crashes_in_the_middle_of_a_line_loses_none_of_it` in `tests/tests/revival.rs`.
