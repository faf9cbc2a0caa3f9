# A thread that read a `signalfd` for every signal was given signal 64 at the program's end

- **Found by** a review of an earlier fix.
- **Showed as** a signal that nobody had sent.
- **Cause.** The runtime's signals were taken out of masks and of `sigwait`'s set, but not out of a `signalfd`'s.
- **Fix.** The call is made with a copy of the set that lacks them, in threads and in ranks that restart.
- **Test.** `a_signalfd_for_every_signal_shows_none_of_the_runtimes` in `tests/tests/threads/endings.rs`.
