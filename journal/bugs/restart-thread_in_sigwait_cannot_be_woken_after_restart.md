# After a restart, a thread in `sigwait` never gets its `pthread_kill`, and no checkpoint is ever taken again

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart, joining the signal thread waited for ever, and every checkpoint was put off.
- **Cause.** A thread's `sigwait` is made by its deputy in `main`'s process (`wait_in_main`, crates/preload/src/trap/delivery.rs), and is ended by `Deputy::interrupt` in crates/preload/src/process/deputy.rs. That signals the id which `Deputy::hire` put in a `OnceLock`. A deputy that `threads::revive` has brought back has another id, so the signal goes nowhere, or to another thread of the copy. By the source, no other call of an old deputy can be interrupted either, such as a thread's `read` of standard input by a signal's handler.
- **Fix.** A deputy is signalled by libc's name for it, whose id is renewed in a copy.
- **Test.** `a_thread_in_sigwait_gets_its_signal_after_a_restart` in `tests/tests/revival.rs`.
