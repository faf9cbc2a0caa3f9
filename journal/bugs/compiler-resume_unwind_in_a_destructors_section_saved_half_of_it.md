# `resume_unwind` in a destructor's section saved half of it

- **Found by** an independent test of Rust ranks.
- **Showed as** half a transfer that was saved, with status 0. A destructor ran on the way of one panic, and left its section by `resume_unwind`.
- **Cause.** A hook told a second panic from the first, and `resume_unwind` calls none.
- **Fix.** When a section first begins during a panic, the standard library's calls of `_Unwind_RaiseException` are rebound, and counted too (`crates/lockclock/src/panics.rs`). No other program is touched.
- **Left.** A program whose unwinder is linked statically has only the hook. As with `panic!`, an unwinding that is caught within such a destructor's section ends the rank too.
- **Test.** `a_second_panic_that_a_destructor_catches_breaks_its_section_off` in that file.
