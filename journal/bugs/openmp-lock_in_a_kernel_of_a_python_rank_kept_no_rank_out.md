# OpenMP's locks and wide atomics in a kernel that a Python rank loaded kept no rank out

- **Found by** an independent test of OpenMP.
- **Showed as** 20 to 24 of 60 shots in a stack, with status 0.
- **Cause.** They were rebound only if libgomp had been loaded before the runtime.
- **Fix.** The lock of wide atomics is rebound by name. The functions for locks get [detours](../1810-detours-in-other-files-locks.md), in whichever file defines them.
- **Test.** `a_kernels_openmp_locks_and_wide_atomics_keep_other_ranks_out` in `tests/tests/ranks/loaded_later.rs`.
