# The signal for a thread's `aio_write` had the wrong code

- **Found by** an independent test of asynchronous I/O.
- **Showed as** `SI_QUEUE` for `SI_ASYNCIO`.
- **Cause.** Only its value was carried to `main`.
- **Fix.** All of its information is.
- **Test.** `the_signal_for_a_threads_asynchronous_write_has_its_native_code` in `tests/tests/libraries.rs`.
