# `--resume` accepted a changed script or variable, and printed the old answer

- **Found by** an independent test of `--resume`, and for variables by reading.
- **Showed as** the answer of the old Python script, with status 0.
- **Cause.** The label had the interpreter's build and the text of its arguments. What had been read before the checkpoint was forgotten.
- **Fix.** A checkpoint keeps the versions of scripts, of the user's modules and of the inputs that arguments name, and a hash of each variable ([1722](../1722-what-a-checkpoint-takes-for-granted.md)).
- **Test.** `a_changed_script_module_input_or_variable_is_named` in `tests/tests/disk/premises.rs`.
