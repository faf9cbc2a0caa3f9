# `main` crawled beside a thread that slept

- **Found by** running what users run.
- **Showed as** an import of pandas that took minutes if numexpr was installed, and slow serial locks once an idle thread might get a signal.
- **Cause.** Its locks were elided only until another thread could ever run.
- **Fix.** [A census binds the sleepers](../2980-threads-that-sleep.md).
- **Test.** `tests/tests/sleepers.rs`.
