# libc blocked the signal that traps a deputy's calls

- **Found by** a model that tested the runtime.
- **Showed as** status 159 when a thread opened a scratch unit under glibc 2.41.
- **Cause.** That glibc blocks all signals as it maps the state of `getrandom`, and a watched thread's mask was not kept open.
- **Fix.** `masks::keep_traps_open` leaves SIGSYS out of it.
- **Test.** `libc_may_block_all_signals_as_it_makes_a_threads_scratch_unit`.
- **Cost.** None.
