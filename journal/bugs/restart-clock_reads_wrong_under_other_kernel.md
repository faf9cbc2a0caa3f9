# A thread that was revived under another Linux release read the time as 0

- **Found by** an independent test of restart.
- **Showed as** a coarse clock that read 0, with status 0.
- **Cause.** The checkpoint came in a handler that had interrupted the kernel's code for the clock, whose data a revival
  under another release makes zeroes.
- **Fix.** A reading of a clock during which the process has moved is made again.
- **Test.** `tests/privileged/restart/3_clock_reads_wrong_under_other_kernel`.
