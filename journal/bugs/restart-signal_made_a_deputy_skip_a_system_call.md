# Under `restart`, a signal lost a byte of a thread's write, or gave it a false end of file

- **Found by** an independent test of signals and streams.
- **Showed as** broken rows and `EOF` in `main`'s streams, with no fault and status 0.
- **Cause.** A deputy's interrupt is `SIGSYS`, and so is the trap of its calls. The kernel merged the two, so the call was not made, and gave its own number.
- **Fix.** The handler knows such a call by the registers that `syscall` sets, and has it made again. Another signal would have had to be taken from the program.
- **Test.** `signals_cost_threads_no_byte_of_mains_streams` in `tests/tests/restart.rs`.
