# A program that ended itself by SIGTERM lost its output

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** advice to resume, and nothing printed.
- **Cause.** Any worker's death by SIGTERM was taken for the scheduler's.
- **Fix.** It is the program's own failure unless a warden has had the signal too, within 2 s.
- **Test.** `a_program_that_ends_itself_by_sigterm_shows_its_output` in `tests/tests/disk/checkpoints.rs`.
