# `--resume` under another host name reads an input that has been replaced by an older file

- **Found by** an independent test of going back.
- **Showed as** the other file's result, with status 0.
- **Cause.** The input counted as a lost machine's own, and any older file passed for that.
- **Fix.** No file passes for being older ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `another_machines_copy_of_an_input_must_be_the_same` in `tests/tests/restart.rs`, which takes the same path.
