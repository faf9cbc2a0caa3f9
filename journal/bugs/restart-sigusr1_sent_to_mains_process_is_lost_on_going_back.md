# SIGUSR1 for `main`'s process was not given again on going back

- **Found by** an independent test of signals and going back.
- **Showed as** a job that ran on as if it had never been told to finish early.
- **Cause.** Only the signals that reached the command were kept.
- **Fix.** A worker counts those that it gets directly, where its warden reads that and tells the others.
- **Test.** `one_for_mains_process_comes_again_though_its_machine_is_lost` in `tests/tests/command/replayed_signals.rs`.
