# SIGTERM was ignored once `main` had exited or blocked it

- **Found by** an independent test of the passing on of signals.
- **Showed as** a job with no handler that ran on for ever.
- **Cause.** A signal that stayed pending in `main`'s process was offered to other threads only if it had a handler.
- **Fix.** One that would end the program is offered too.
- **Test.** `it_ends_a_program_whose_main_has_exited_or_blocked_it` in `tests/tests/command/ending_signals.rs`.
