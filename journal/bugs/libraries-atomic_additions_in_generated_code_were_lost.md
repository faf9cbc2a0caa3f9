# Atomic additions in code that a thread had generated were lost

- **Found by** an independent test of libraries.
- **Showed as** a count of 100, of 300, with status 0, under `--trust jit`.
- **Cause.** Locked instructions are trapped only in files, and trusted generated code had no gate.
- **Fix.** A thread's has one all the same. At the fault its page is decoded, and a locked instruction makes the job strict. Otherwise the page opens until more code is generated. Traps were not chosen, since the program may rewrite or move the code. Nor was keeping pages either writable or executable, since code may store to its own page. LIMITS.md says what is still missed.
- **Test.** `trusted_generated_code_loses_no_atomic_addition` in `tests/tests/trust.rs`.
