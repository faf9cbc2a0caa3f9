# The ticks of a timer that `main` had blocked came ever more rarely

- **Found by** an independent test of signals in threads programs.
- **Showed as** a hang. With a period of 100 ms or less, another thread's handler ran after 0.3, 0.5, 0.9, 1.7 and 3.3 s, and so on.
- **Cause.** `strays::watch` offered a signal when the number of looks in a row that had found it pending was a power of two. The next tick was pending before the next look, so the count went on as if nobody had taken the last.
- **Fix.** The count starts again whenever the runtime takes the signal from `main`'s process. And offers are at most eight looks apart, from any process, since a thread may also become willing late.
- **Cost.** While a signal with a handler stays pending and nobody wants it, each thread gets a note every 0.8 s.
- **Left.** Such a thread gets about five ticks a second, however fast the timer is. To offer a signal at first sight would take it from a `main` that has blocked it only for a moment.
- **Test.** `a_timer_that_main_has_blocked_keeps_ticking_in_another_thread` in `tests/tests/threads/libcs_state.rs`.
