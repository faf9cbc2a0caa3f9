# GCC's link-time optimisation dropped a file's `-fatomic-volatile`

- **Found by** an independent test of the compiler wrappers.
- **Showed as** millions of stale points after the flag, with status 0.
- **Cause.** The code is made during the link, whose option held for all files.
- **Fix.** Such an object has a note if it has `volatile` accesses that are to be calls. A link with `-fno-atomic-volatile` that finds one is made again without that.
- **Test.** `a_link_does_not_overrule_a_file_whose_volatile_is_atomic` in `tests/tests/compiler/accesses.rs`.
