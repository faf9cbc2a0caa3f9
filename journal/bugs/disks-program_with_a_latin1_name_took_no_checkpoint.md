# A program in a folder with a Latin-1 name took no checkpoint

- **Found by** an independent test of `--data`.
- **Showed as** "stream did not contain valid UTF-8" at each attempt, and a stop at checkpoint 0.
- **Cause.** `/proc/PID/maps` was read as text.
- **Fix.** It is read as bytes.
- **Test.** `a_program_whose_name_is_not_utf_8_is_saved_and_resumed` in `tests/tests/disk/checkpoints.rs`.
