# A library whose name began like a runtime's had other globals in each thread

- **Found by** an independent test of libraries.
- **Showed as** a thread that computed with a default.
- **Cause.** Names were cut at the first hyphen, and any name with "openblas" in it counted.
- **Fix.** Only a version or a wheel's hash is cut off, and OpenBLAS must also define its own function.
- **Test.** `a_library_whose_name_only_begins_like_a_runtimes_is_shared` in `tests/tests/libraries.rs`.
