# A library's static objects were destroyed before destructor functions ran

- **Found by** an independent test of files and output.
- **Showed as** an empty report.
- **Cause.** All exit handlers ran before the loader's destructors.
- **Fix.** Those that linked libraries' constructors registered run from their `__cxa_finalize`, as in libc.
- **Test.** `a_librarys_static_objects_outlast_its_destructor_function` in `tests/tests/threads/endings.rs`.
