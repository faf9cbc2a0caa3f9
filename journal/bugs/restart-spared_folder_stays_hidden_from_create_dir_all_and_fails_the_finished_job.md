# A spared folder stays hidden for good from a program that makes its folders deepest first, and the finished job fails

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The program made `results/job-1` before `results`, as Rust's `create_dir_all` does, and another job had a folder there.
- **Cause.** Only the spared path itself was hidden, and not the names below it.
- **Fix.** A change or a look at any name below a hidden folder gives `ENOENT`, so the program makes the folder as it did the first time.
- **Test.** `nothing_can_be_made_in_a_hidden_folder` in `tests/tests/restart.rs`.
