# A signal from outside ran no handler if `main` had blocked it or ended

- **Found by** an independent test of threads programs.
- **Showed as** a program that never saved its state.
- **Cause.** It stayed pending in `main`'s process, and only the program's own `kill` offered a signal round.
- **Fix.** A thread there looks ten times a second, and offers what has a handler and stays pending (`trap/strays.rs`). Each new thread sends `main` one message.
- **Test.** `a_signal_that_main_has_blocked_or_not_stayed_for_goes_to_another_thread` in `tests/tests/threads/one_process.rs`.
