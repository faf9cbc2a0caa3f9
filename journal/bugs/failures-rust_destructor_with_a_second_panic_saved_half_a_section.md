# A Rust destructor that caught a second panic saved half a section

- **Found by** an independent test of failures.
- **Showed as** a shot that was neither running nor queued.
- **Cause.** A guard that was made during a panic always unlocked.
- **Fix.** A hook counts the panics of each thread, and a guard ends its rank if one has begun since. It misses `resume_unwind`, and a first panic that follows `set_hook` with no lock or region between.
- **Test.** `panics::tests::a_second_panic_that_a_destructor_catches_breaks_its_section_off` in the crate `lockclock`.
