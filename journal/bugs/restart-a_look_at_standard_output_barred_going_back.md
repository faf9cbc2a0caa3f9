# A look at standard output barred going back

- **Found by** a model that tested Python jobs with default options.
- **Showed as** status 70 at one machine's loss, in 5 of 15 small scripts with `> log`: "the program looked at the file that takes its output".
- **Cause.** Python's `lseek(1, 0, SEEK_CUR)` took a loan of the real file. So did every later `fstat(1)`, which each wheel's libgfortran makes in each new thread. A loan bars going back until the next checkpoint.
- **Fix.** The warden measures the file and adds what is held ([3260](../3260-a-look-at-the-output-needs-no-loan.md)). Only a call that would move the offset or change the file takes a loan.
- **Test.** `one_that_only_looks_at_that_file_stays_protected` in `tests/tests/fleet/by_default.rs`.
- **Cost.** Each `ftell` of standard output asks the warden. With `2>&1` it waits for a round of all wardens.
