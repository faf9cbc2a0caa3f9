# Any Numba function stopped a Python job

- **Found by** running what users run.
- **Showed as** status 70, at the first call.
- **Cause.** Its compiler's memory was shared, and so could not be executed.
- **Fix.** [An area that can be](../2981-numba.md).
- **Test.** `tests/tests/seismic.rs`.
