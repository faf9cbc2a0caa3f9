# A `volatile` member of an object that a function had returned was taken for private

- **Found by** an independent test of the compiler wrappers.
- **Showed as** millions of stale points after the flag, with status 0.
- **Cause.** A function that makes its result in place is given the address, with no `&` in GCC's dump.
- **Fix.** The target of such a call counts as lent.
- **Test.** `so_is_a_volatile_member_of_a_returned_object` in `tests/tests/compiler/accesses.rs`.
