# A thread's periodic timer reached `sigwait` in another only five times a second

- **Found by** a second reading of [the passing on of signals](../831-signals-flags-and-futexes.md).
- **Showed as** a program that waited 80 s for 400 ticks of 5 ms.
- **Cause.** Each tick had to be found at two looks, 100 ms apart.
- **Fix.** For half a second after it has passed a signal on, the process looks every millisecond.
- **Test.** `a_threads_timer_goes_on_ticking_for_another` in `tests/tests/threads/signals.rs`.
