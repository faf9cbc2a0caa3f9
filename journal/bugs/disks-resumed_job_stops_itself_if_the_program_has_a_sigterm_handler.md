# A resumed job stops itself at once with 143, since the last checkpoint was taken within the relay of SIGTERM

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. The program has a handler for SIGTERM, and every process gets that signal once, as from Slurm. The job is resumed, and nobody signals it. - **Seen:** "going back to checkpoint 1", and at once "stopped at checkpoint 2; run the same command with --resume to go on", with 143. An allocation is lost, and a script that resumes once gets no result.
- **Cause.** `termination::start` in `preload/src/restart` holds the pause off during SIGTERM only for the default action. With the program's handler, the pause can come while `divert` walks `/proc` for the sender's ancestors. The copy then finishes `divert`, and `pass_on` signals the new warden.
- **Fix.** The request to pause is blocked in every action for SIGTERM, until the signal is known to be the program's. The trap, which takes that request out of the program's masks, leaves this one alone.
- **Test.** `no_worker_is_saved_while_it_passes_the_signal_on` in `tests/tests/disk/checkpoints.rs`.
