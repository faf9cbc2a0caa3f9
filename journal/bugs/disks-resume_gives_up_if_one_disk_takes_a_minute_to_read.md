# `--resume` gave up if one folder took a minute to read

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "too many machines do not answer".
- **Cause.** A warden read its folder before it began to beat.
- **Fix.** It beats first, and votes when it has read. The first script delayed the opening of shares by their paths, which no longer matches, so the test uses a named pipe.
- **Test.** `a_machine_is_not_missed_while_it_reads_its_folder` in `tests/tests/disk/checkpoints.rs`.
