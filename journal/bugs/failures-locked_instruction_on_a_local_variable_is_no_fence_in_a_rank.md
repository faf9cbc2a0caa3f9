# A locked instruction on a local variable was no fence in a rank

- **Found by** an independent test of atomics between ranks.
- **Showed as** two ranks that each missed the other's store.
- **Cause.** Only a thread's trap asked whether such an instruction is a fence.
- **Fix.** A rank's does too.
- **Test.** `a_locked_instruction_on_a_local_variable_is_a_fence` in `tests/tests/ranks.rs`.
