# Under `restart`, libgomp's own locks lost the updates of Python ranks

- **Found by** an independent test of the fix for kernels' locks.
- **Showed as** lost counts with status 0, or a hang.
- **Cause.** No detours were laid under `restart`, since the runtime is in front there. A look-up by libgomp's handle, or `RTLD_DEEPBIND`, finds libgomp's functions all the same.
- **Fix.** They are laid in every mode.
- **Test.** `so_do_the_locks_that_are_looked_up_in_libgomp` in `tests/tests/ranks/loaded_later.rs`.
