# After `main`'s machine dies, the job reads another machine's older copy of its settings

- **Found by** an independent test of going back.
- **Showed as** the old settings' result, or the defaults', with status 0.
- **Cause.** A lost machine's input passed unseen if the other copy was older, or missing.
- **Fix.** Each reading names its reader, and is compared on the machine that is to run that ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `another_machines_copy_of_an_input_must_be_the_same` in `tests/tests/restart.rs`.
