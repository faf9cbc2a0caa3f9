# A closed plugin that an exit handler loaded again never ran its destructors

- **Found by** an independent test of the change that lets a closed library begin anew.
- **Showed as** a total that was not saved, with status 0.
- **Cause.** The destructors of what was closed were withheld before the handlers ran.
- **Fix.** They are withheld after them, and in a child that exits too. `RTLD_NOLOAD` does not find a closed library.
- **Test.** `a_library_that_is_closed_and_loaded_again_begins_anew` in `tests/tests/libraries.rs`, story `closed`.
