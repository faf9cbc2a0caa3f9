# Zeroing a local `volatile` array made `main` crawl

- **Found by** an independent test of the wrappers' fixes.
- **Showed as** a hundred times the time of 0.3.1.
- **Cause.** The fix for whole `volatile` objects took every such block for shared, and `main`'s stack is.
- **Fix.** A block whose target is a local variable that is not lent stays plain.
- **Test.** `but_not_one_to_a_local_variable_that_is_not_lent` in `tests/tests/compiler/accesses.rs`.
