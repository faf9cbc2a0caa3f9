# `--resume` missed a changed here-document once a run had lacked it

- **Found by** an independent test of earlier fixes.
- **Showed as** the old document's answer, with status 0.
- **Cause.** A command without the file made it anew, open for writing. So the next checkpoint took it for a scratch file, which is not compared.
- **Fix.** It is made anew only for reading, as it had been given, and such a file is compared whenever a command has one at its descriptor.
- **Test.** `nor_after_a_run_that_has_left_it_out` in `tests/tests/disk/premises.rs`.
