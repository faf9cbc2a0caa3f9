# Another thread's atomic instruction cuts a blocking `sendfile` short, and a `write` to redirected output

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault, and no signal handler, so natively a blocking transfer is whole. `main` sends 1 MB to a slow reader by `sendfile`, or by `write(1)` from private memory after `dup2`. Another thread does one `count++`. Only a part arrives, and the job ends with 0. A large `getrandom` into private memory is cut short too, and `io_getevents` fails. The control counts under a mutex.
- **Cause.** A call that `handler::make_here` leaves to a stub is ended by the interrupt's signal. `channels::may_wait` lists the calls that are kept from that, and lacks `sendfile`, `splice`, `vmsplice`, `pwritev2`, `getrandom`, `io_getevents`, and all writes to descriptors 1 and 2.
- **Fix.** `may_wait` lists those calls too.
- **Test.** `another_threads_atomic_cuts_no_transfer_short` in `tests/tests/threads/endings.rs`.
