# A deadlock's report called the variable `c` "char"

- **Found by** a trial of the report under `restart`.
- **Showed as** "waits on condition variable char".
- **Cause.** Every symbol was demangled, and C++'s scheme reads a single letter as a type.
- **Fix.** Only names that begin as mangled ones do are.
- **Test.** `a_short_name_in_c_is_not_taken_for_a_type` in `crates/sys/src/source.rs`.
