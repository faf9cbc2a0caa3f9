# A signal now and then did not end a `poll` on another thread's descriptor

- **Found by** an independent test of files.
- **Showed as** a `while (!stop) poll(..., -1)` that slept for ever, for about one signal in ten.
- **Cause.** `Wait::run` alternates RPCs and short sleeps, and reported `EINTR` only for a signal that came within a sleep.
- **Fix.** Any signal since the wait began ends it, and those that its own mask blocks stay blocked between the sleeps. A wait for any child had the same gap, and failed with `EINTR` for the `SIGCHLD` of the child that it awaited. It now holds handlers throughout, and looks once more before it gives up.
- **Test.** `every_signal_ends_a_poll_of_other_threads_descriptors` and `a_wait_for_any_child_is_interrupted_but_not_by_the_end_that_it_awaits` in `tests/tests/threads/signals.rs`.
