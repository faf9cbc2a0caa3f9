# Each checkpoint's pause prolonged a sleep

- **Found by** an independent test of restarts.
- **Showed as** a `sleep(2)` that took 21 s once `main` had called `pthread_exit`, with a checkpoint every 100 ms.
- **Cause.** A sleep that a pause had ended was made again for what the kernel said was left when the pause began. So were `select` and `ppoll`.
  And nothing answered for a `main` that had ended, so all other threads stood still for a second at each attempt.
- **Fix.** Every relative timeout is measured from the start of its call. The thread that outlives `main` takes the pause, and says at once why it cannot be saved.
- **Test.** `the_time_in_a_pause_counts_as_slept` and `nobody_is_kept_waiting_for_a_main_that_has_called_pthread_exit` in `tests/tests/revival/pauses.rs`.
