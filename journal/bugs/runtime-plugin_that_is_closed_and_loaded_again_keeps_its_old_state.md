# A plugin that is closed and loaded again keeps its old globals

- **Found by** an independent test of ordinary programs.
- **Showed as** 15150 for 5050 in the third shot of a solver that is loaded for each, with status 0.
- **Cause.** `dlclose` did nothing.
- **Fix.** The last `dlclose` runs the destructors, and the next `dlopen` restores the globals and runs the constructors ([892](../892-a-library-that-begins-anew.md)). Some kinds of library still stay.
- **Test.** `a_library_that_is_closed_and_loaded_again_begins_anew` in `tests/tests/libraries.rs`.
