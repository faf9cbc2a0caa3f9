# Going back follows a symbolic link that now leads to the next job's input, and gives that job's answer

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The solver reads `parameters`, which is a link to `case8`. The user runs `ln -sf case25 parameters` for the next job, which is safe natively. A machine dies before the next checkpoint. A link to a folder (`current/model`) is the same by the code, and so are Fortran's `fort.10` links. - **Seen:** the job that was started for 8 Hz prints "the image for 25 Hz", and exits with 0.
- **Cause.** `Change::Read` is recorded under the resolved name (`resolve` in `files/recorder.rs`). `case8` is unchanged, and nothing remembers the link.
- **Fix.** The name is recorded as the program gave it, with where it led.
- **Test.** `nor_is_one_that_a_link_now_leads_to_or_that_a_busy_program_has_read` in `tests/tests/restart.rs`.
