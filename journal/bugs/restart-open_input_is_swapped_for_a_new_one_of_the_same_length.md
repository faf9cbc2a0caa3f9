# After a restart, an open input file is silently replaced by a new one of the same length

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. A solver keeps `model.bin` open and reads it as it goes. A new model on the same grid, and so of the same length, is installed by `rename`, as `mv`, `rsync` and `install` do. Natively that is safe: the solver keeps the file that it opened. Later a machine dies. The window is the whole rest of the job, since an open file that has lost its name puts every checkpoint off. - **Seen:** the job reads the first half of the old model and the second half of the new, prints 15.00 where the two give 10.00 and 20.00, and exits with 0.
- **Cause.** A checkpoint kept only the length of an open file.
- **Fix.** A checkpoint has the time of each file that is open only for reading, and a hash of up to 256 KB from all over it. If both differ, the job stops. So a copy with another time still serves.
- **Test.** `an_input_that_has_changed_is_not_read_again` in `tests/tests/restart.rs`.
