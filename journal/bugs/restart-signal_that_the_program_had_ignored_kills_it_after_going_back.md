# A signal that the program had ignored killed it after going back

- **Found by** an independent test of signals and going back.
- **Showed as** status 129 after a machine had died.
- **Cause.** It waited for just the step that put the default back.
- **Fix.** That it was ignored is logged, and it is not given again.
- **Test.** `one_that_the_program_has_outlived_never_kills_it` in `tests/tests/command/replayed_signals.rs`.
