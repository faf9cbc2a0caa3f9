# A rank's `pthread_kill` or `raise` failed after going back, if the checkpoint fell within it

- **Found by** an independent test of `restart`.
- **Showed as** `ESRCH` for a living thread, and a lost signal.
- **Cause.** libc reads two ids and then calls `tgkill`. The copy has others.
- **Fix.** A copy keeps the former ids of its threads. `tgkill` is given the present ones, and no pause comes between that and the call.
- **Test.** `a_signal_reaches_a_ranks_thread_whose_id_was_read_before_going_back` in `tests/tests/revival.rs`.
