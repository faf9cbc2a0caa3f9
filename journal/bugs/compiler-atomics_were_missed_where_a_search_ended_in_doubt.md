# Atomics were missed wherever a search ended in doubt

- **Found by** reading each exception that LIMITS.md admitted.
- **Showed as** lost updates and stale flags with status 0: in a Rust rank's region, after data among code, on a generated page that holds variables, through a pointer to a trusted library's inline function, and in a library that only had a trusted one's name. A file's executable mapping ran old code.
- **Cause.** Each search took what it could not decide for harmless.
- **Fix.** Code is seen, or it is unknown, and a Rust region takes no atomic ([2641](../2641-seen-or-unknown.md)).
- **Test.** The tests of `doubts.c` in `tests/tests/trust.rs`, the examples of `Shareable` that must not compile, and five cases in `tests/privileged/compiler` and `libraries`.
