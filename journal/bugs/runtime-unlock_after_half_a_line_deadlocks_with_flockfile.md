# An unlock after half a line deadlocked with a thread that took that mutex within `flockfile`

- **Found by** an independent test of the reservation of standard output.
- **Showed as** a job that stood for two minutes before it stopped, where it had stopped at once.
- **Cause.** The unlock must send the buffered text, which waited for the other thread's reservation.
- **Fix.** The waiter sees that it holds the lock which that thread wants, and stops the job at once. Natively such a program runs.
- **Test.** `the_job_stops_at_once_if_that_thread_needs_the_mutex_of_one_that_waits_to_print` in `tests/tests/threads/buffers.rs`.
