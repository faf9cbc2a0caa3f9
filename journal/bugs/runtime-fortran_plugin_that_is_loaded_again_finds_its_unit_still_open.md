# A Fortran plugin that was loaded again found its unit still open

- **Found by** an independent test of the change that lets a closed library begin anew.
- **Showed as** "Cannot change STATUS parameter in OPEN statement".
- **Cause.** Its globals were reset, and those of libgfortran, which had come with it, were not.
- **Fix.** A load that brings other libraries with it is left as it is, as every load was before ([892](../892-a-library-that-begins-anew.md)).
- **Test.** `a_fortran_plugin_of_a_c_program_can_be_loaded_again` in `tests/tests/libraries.rs`.
