# A signal with no mutex held passed nothing on

- **Found by** an independent test of the memory model.
- **Showed as** a woken thread that missed its flag, and waited again for ever.
- **Cause.** `Worker::plan_signal` published only under `auto`, and only just after the unlock of a mutex that did not yet publish.
- **Fix.** A signal with no lock held publishes, except under `entry`. That sends nothing if nothing was written since the last unlock.
- **Test.** `a_signal_with_no_mutex_held_passes_on_what_came_before_it` in `tests/tests/threads/memory.rs`.
