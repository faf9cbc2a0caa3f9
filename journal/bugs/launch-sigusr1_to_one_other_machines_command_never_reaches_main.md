# With `--host-index`, SIGUSR1 to another machine's command never reached `main`

- **Found by** an independent test of the command.
- **Showed as** a handler that did not run, without a word.
- **Cause.** A command passed a signal on only to its own machine's workers.
- **Fix.** Its first node tells the other machines, which pass it on unless they have had it too.
- **Test.** `a_warning_to_any_one_machine_reaches_main` in `tests/tests/command/ending_signals.rs`.
