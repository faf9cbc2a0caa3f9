# Going back reads a parameter file again that has been edited for the next job, and gives that job's answer

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** the title says. A solver reads its parameters at the start. The user then edits the file for the next job, which is safe natively. A machine dies before the first checkpoint, which may take five minutes, or never come if something puts it off. By the code, a Python script that is edited is the same, and so is any file that was read since the last checkpoint. - **Seen:** the job that was started for 8 Hz prints "the image for 25 Hz", and exits with 0.
- **Cause.** Only executable mappings are recorded (`Record::Code`). An open for reading is not announced (`change_of` in `preload/src/restart/files.rs`).
- **Fix.** Each file that is opened for reading is logged, with a hash of it or of samples, and going back stops if it has changed ([852](../852-what-others-change.md)).
- **Test.** `an_input_that_has_changed_is_not_read_again` in `tests/tests/restart.rs`.
