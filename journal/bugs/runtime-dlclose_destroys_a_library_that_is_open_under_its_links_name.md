# `dlclose` of a plugin destroyed a library that was open under a link's name

- **Found by** an independent test of the change that lets a closed library begin anew.
- **Showed as** SIGSEGV at its next use.
- **Cause.** Needs were matched by name, and the loader matches by inode.
- **Fix.** A load that brings other libraries with it is left as it is, as every load was before ([892](../892-a-library-that-begins-anew.md)).
- **Test.** `a_library_that_is_closed_and_loaded_again_begins_anew` in `tests/tests/libraries.rs`, story `helper`.
