# `dlopen` in a section saved half of it

- **Found by** an independent test of the five promises.
- **Showed as** half a transfer, after the death of a thread that had loaded a library in between.
- **Cause.** The catalogue of libraries published without asking whether that would save the program's sections.
- **Fix.** Only an unlock saves the section of a worker that the job outlives. Its writes are [held back](../710-writes-that-are-held-back.md), which has the cost. The loader saves only the section of its own lock.
- **Test.** `no_call_lets_half_a_section_outlive_its_holder` in `tests/tests/threads.rs`.
