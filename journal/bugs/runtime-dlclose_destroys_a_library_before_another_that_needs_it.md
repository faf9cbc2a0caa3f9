# `dlclose` destroyed a library before another that needs it

- **Found by** an independent test of the change that lets a closed library begin anew.
- **Showed as** SIGSEGV in a destructor.
- **Cause.** A load's files were destroyed in their order of arrival.
- **Fix.** A load that brings other libraries with it is left as it is, as every load was before ([892](../892-a-library-that-begins-anew.md)).
- **Test.** `a_library_that_is_closed_and_loaded_again_begins_anew` in `tests/tests/libraries.rs`, story `helper`, in which `dlclose` must destroy no helper.
