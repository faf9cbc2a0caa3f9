# A program with Python linked in lost its atomics

- **Found by** an independent test of OpenMP.
- **Showed as** a short reduction.
- **Cause.** A file that exported `Py_Initialize` got no traps at all.
- **Fix.** In an executable only code between two of Python's functions goes without. A Python executable is now decoded once, at its first thread.
- **Test.** `reductions_are_found_however_the_program_was_linked` in `tests/tests/openmp.rs`.
