# A SIGTERM handler that exited erased every checkpoint

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** status 1, no share on disk, and a `--resume` that ran nothing.
- **Cause.** The exit was committed as the program's end.
- **Fix.** With `--data`, a SIGTERM from outside goes to the warden and not to the program's handler. Once the job has been asked to stop, no ending takes the place of its checkpoint.
- **Test.** `a_schedulers_sigterm_is_kept_from_the_programs_handler` in `tests/tests/disk/checkpoints.rs`.
