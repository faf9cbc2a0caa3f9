# Any Numba function stopped a Python job

- **Found by** a trial of common libraries.
- **Showed as** a stop with status 70.
- **Cause.** Shared memory could not be executed.
- **Fix.** It can be, once the program has asked for that ([1612](../1612-generated-code-in-shared-memory.md)).
- **Test.** `numbas_code_and_open_hdf5_and_netcdf_files_come_back` in `tests/tests/revival/python.rs`.
