# A thread could not use the units of a Fortran plugin that had brought libgfortran with it

- **Found by** a test of reloading.
- **Showed as** "the runtime itself touched shared memory".
- **Cause.** libgfortran's constructor ran within `dlopen`, and so took its first units from the shared heap, which a deputy may not touch.
- **Fix.** The constructors that the loader runs allocate privately, as they do at the program's start.
- **Test.** `a_fortran_plugin_begins_anew_with_its_units_and_random_numbers` in `tests/tests/reloading.rs`.
