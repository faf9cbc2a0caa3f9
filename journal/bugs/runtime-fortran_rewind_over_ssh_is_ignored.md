# Over ssh, a thread's `REWIND` of unit 5 failed without a word of lockclock's

- **Found by** an independent test of Fortran.
- **Showed as** "Illegal seek", and status 2.
- **Cause.** The deputy's seek passed no check.
- **Fix.** It stops the job with the reason, as a seek in C does.
- **Test.** `tests/privileged/runtime/3_fortran_rewind_over_ssh_is_ignored`.
