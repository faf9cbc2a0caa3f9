# An inline function had one address in a marked C++ library, and another in the program

- **Found by** reading the fix for weak functions.
- **Showed as** two pointers to one function that compared unequal, with status 0, natively too.
- **Cause.** The library was linked again with `--dynamic-list`, which binds a symbol for its calls and for its address alike.
- **Fix.** The linked file's PLT stubs jump straight to its own copies, and the relocations of its tables of virtual functions become relative. The GOT is left to the loader, and the second link is gone.
- **Not chosen.** A hidden alias for each copy, made by the compiler: it is undefined whenever the linker keeps a plain object's COMDAT group. Leaving unbound each function whose address is taken: its direct calls could reach an unmarked copy.
- **What remains.** A call through such a pointer runs the copy that the loader chose, as it must if the address is one. That is a trusted library's if it comes first, exports the same function, and the program does not. So such a file counts as unknown if direct calls lead from the marked copy to an atomic load or store. The search follows no jump table or virtual call.
- **Test.** `a_library_calls_its_own_inline_copies_but_shares_their_addresses_and_weak_defaults` in `tests/tests/compiler/binding.rs`, and `a_pointer_to_a_trusted_copy_of_an_inline_function_makes_the_job_strict_only_if_that_has_atomics` in `tests/tests/trust.rs`.
