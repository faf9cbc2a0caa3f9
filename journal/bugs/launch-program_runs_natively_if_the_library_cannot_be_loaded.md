# If the library could not be loaded, the program ran natively

- **Found by** an independent test of the operator's tools.
- **Showed as** a log that had its line twice after a restart.
- **Cause.** The loader passes over a library that it cannot preload, and nothing checked.
- **Fix.** A node refuses one that it cannot read, or that is cut short. Other damage is still not noticed.
- **Test.** `a_library_that_is_cut_short_is_refused` in `tests/tests/command/refusals.rs`.
