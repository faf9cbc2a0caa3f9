# A marked C++ library called its own weak function, though the program had replaced it

- **Found by** an independent test of the compiler wrappers.
- **Showed as** 1 where `g++` gave 7, with status 0, natively too.
- **Cause.** The link took every weak function with a mangled name for a copy of an inline one, and bound the library's calls to it.
- **Fix.** It binds only those that an input defines in a COMDAT group.
- **Test.** `a_library_calls_its_own_inline_copies_but_shares_their_addresses_and_weak_defaults` in `tests/tests/compiler/binding.rs`.
