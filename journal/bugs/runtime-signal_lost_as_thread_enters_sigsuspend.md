# A signal was lost as a thread entered `sigsuspend`

- **Found by** an independent test of threads programs.
- **Showed as** a signal that stayed pending for ever.
- **Cause.** An offer between the thread's last look and its call was refused.
- **Fix.** The thread accepts those signals from before that look.
- **Test.** `tests/privileged/runtime/3_signal_lost_as_thread_enters_sigsuspend`, which holds the thread up with strace.
