# A signal that ends a `pselect` whose mask blocks all others kills the job with signal 31

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault, in `main` or any thread. The mask is `sigfillset` less the awaited signal, and the handler only sets a flag. `epoll_pwait2` fails alike. The control uses `ppoll`.
- **Cause.** `masks::keep_open` takes `SIGSYS` out of the masks of `sigsuspend`, `ppoll` and `epoll_pwait`, but not of `pselect6`, whose mask is behind a second pointer, nor of `epoll_pwait2`. The handler runs with it blocked, and its first trapped call is fatal.
- **Fix.** The masks of `pselect6`, `epoll_pwait2` and `io_pgetevents` are opened like the others.
- **Test.** `a_handler_runs_in_any_wait_with_a_full_mask` in `tests/tests/threads/libcs_state.rs`.
