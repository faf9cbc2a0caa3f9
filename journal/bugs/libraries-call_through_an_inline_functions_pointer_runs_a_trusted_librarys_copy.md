# A call through an inline function's pointer ran a trusted library's plain atomics

- **Found by** reading the fix that gave an inline function one address.
- **Showed as** a flag that was seen beside stale data, with status 0.
- **Cause.** The loader takes that address from the first file that exports the function. A trusted file has no gate, so its copy ran for marked callers.
- **Fix.** Such a file counts as unknown if a marked library takes the address of one of its weak C++ functions, and direct calls lead from the marked copy to libatomic. The job turns strict only once that file runs beside another thread. Ranks and jobs with `continue` stop then.
- **Not chosen.** Rebinding the marked library's addresses: the function would have two, and constructors have copied the first. A jump written over the trusted copy: an atomic load's is three bytes long, and the marked library may be unloaded. Strictness for any such binding: every template's destructor for a static object is one.
- **What remains.** The search follows no jump table and no virtual call. libstdc++'s copies stay trusted.
- **Test.** `a_pointer_to_a_trusted_copy_of_an_inline_function_makes_the_job_strict_only_if_that_has_atomics` in `tests/tests/trust.rs`.
