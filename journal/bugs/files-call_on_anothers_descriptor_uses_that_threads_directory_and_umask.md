# A call on another thread's descriptor used that thread's directory and `umask`

- **Found by** an independent test of files and output.
- **Showed as** a `renameat` that replaced a file in the old directory, and a secret that all could read.
- **Cause.** The owner's process follows a change only when its own thread next synchronises.
- **Fix.** The deputy is given its caller's directory and mask, as for Fortran's statements. A relative name costs another round trip.
- **Test.** `a_call_on_another_threads_descriptor_has_its_callers_directory_and_mask` in `tests/tests/threads/endings.rs`.
