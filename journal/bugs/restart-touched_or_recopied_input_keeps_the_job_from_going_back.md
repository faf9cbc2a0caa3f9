# A job no longer goes back if an input of over 256 KB has been copied again, byte for byte the same

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The job has read a model of 1 MB and closed it. The next job's script stages the same model again, as `cp master model.tmp; mv model.tmp model`. Or somebody runs `touch` on it, as is done to keep it from a scratch disk's purge. Then a machine dies. - **Seen:** status 70, "model has changed since the program read it". With `--data`, `--resume` makes the same check, so by the code it also refuses after the inputs were staged again for the new run.
- **Cause.** `version_of` in `files/inputs.rs` has a hash only up to 256 KB, and above that any other time counts as a change. The same file, had it been left open, passes by its 64 samples (`Proof::Input`).
- **Fix.** A large file is known by 64 samples.
- **Test.** `a_large_input_may_be_copied_again` in `tests/tests/restart.rs`.
