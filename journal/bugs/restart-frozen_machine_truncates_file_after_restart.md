# A machine that woke after a restart emptied the finished result

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a synced file of 0 bytes, and status 0.
- **Cause.** The lease was checked before `open(O_TRUNC)`, which waited, and which the kernel took up again after the freeze.
- **Fix.** The file is opened, the lease is checked again, and only then is it cut. `truncate` and `creat` likewise.
- **Test.** `a_machine_that_wakes_within_an_open_does_not_empty_the_file` in `tests/tests/restart.rs`.
