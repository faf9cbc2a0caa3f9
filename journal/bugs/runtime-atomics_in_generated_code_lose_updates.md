# Atomic increments in code that a thread generated lose updates

- **Found by** an independent test of atomics.
- **Showed as** the title says. Each of three threads writes `lock incq (%rdi); ret` to an executable mapping, and calls it 100 times. The sum is 100. The control calls compiled code.
- **Cause.** Only loaded files are searched for atomic instructions.
- **Fix.** Where stores are ordered, as they are by default, a page has one writer at a time and is up to date there, so the instruction is atomic with no trap. It is still no fence ([810](../810-one-writer-at-a-time.md)).
- **Test.** `atomics_in_generated_code_lose_no_update` in `tests/tests/threads/atomics.rs`.
