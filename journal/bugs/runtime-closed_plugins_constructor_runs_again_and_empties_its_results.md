# Loading a second plugin ran a closed plugin's constructors again

- **Found by** an independent test of the change that lets a closed library begin anew.
- **Showed as** an empty file of results, with status 0, when two plugins had one helper.
- **Cause.** All the files of a load began anew when a later load needed any of them, or only had a symbol in common.
- **Fix.** A load that brings other libraries with it is left as it is, as every load was before ([892](../892-a-library-that-begins-anew.md)). Only a need by name wakes one that is closed.
- **Test.** `a_library_that_is_closed_and_loaded_again_begins_anew` in `tests/tests/libraries.rs`, story `closed` and `helper`.
