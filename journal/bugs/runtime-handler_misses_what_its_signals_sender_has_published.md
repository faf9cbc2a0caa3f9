# Unless stores were ordered, a handler could miss what the sender of its signal had published

- **Found by** repeating a new test on a loaded machine.
- **Showed as** a handler that read an old flag after `pthread_kill`, in 6 of 611 runs with `continue`.
- **Cause.** The sender published, but nothing made the receiver give up its stale pages.
- **Fix.** The first handler after a signal from another thread does so. None of 1,228 runs failed then.
- **Test.** `a_handlers_atomics_work_in_every_wait_though_stores_are_not_ordered` in `tests/tests/threads/signals.rs`.
