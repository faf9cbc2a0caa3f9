# Going back erased the output of a program that had closed it

- **Found by** an independent test of the standard streams under `restart`.
- **Showed as** an output file that was cut to its first length, with status 0. It was a regression: `c75f1bf8` was right.
- **Cause.** A checkpoint saved the spool only through a descriptor of the program's. The empty one after a restart passed for the program's `ftruncate`.
- **Fix.** `main` keeps a descriptor of its own.
- **Test.** `though_the_program_has_redirected_its_output` and the next in `tests/tests/command/standard_files.rs`.
