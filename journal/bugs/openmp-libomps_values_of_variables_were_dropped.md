# libomp's values of variables were dropped

- **Found by** a model that tested OpenMP.
- **Showed as** inner teams of one under `OMP_NESTED=1`, and a crash under `OMP_STACKSIZE=64MB`.
- **Cause.** All programs' variables were read by libgomp's rules. `OMP_ALLOCATOR`, and a list in `OMP_PROC_BIND`, were not read at all.
- **Fix.** `openmp/variables.rs` reads them as the program's runtime does, and warns of what it does not understand ([the design](../3340-stand-ins-use-every-argument.md)).
- **Test.** `the_variables_mean_what_they_mean_to_the_programs_own_runtime`.
- **Cost.** None.
