# A signal under another mutex publishes nothing unless its thread has synchronised with the waiter

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A variable that named no mutex was taken to have no waiter, and the signal woke one all the same.
- **Fix.** Such a signal counts only if the variable's queue is empty, which costs the same one round trip. Otherwise the thread publishes, and then signals.
- **Test.** `tests/privileged/memory/3_signal_under_another_mutex_publishes_nothing_unless_its_thread_has_met_the_waiter`.
