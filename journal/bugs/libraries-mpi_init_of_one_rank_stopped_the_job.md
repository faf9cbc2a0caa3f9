# `MPI_Init` of a hybrid program with one rank stopped the job

- **Showed as** status 70, for a system call of Open MPI's that was given shared memory.
- **Fix.** The runtime stands in for MPI's library ([3004](../3004-one-rank-of-mpi.md)).
- **Test.** `a_hybrid_program_runs_as_one_rank_of_mpi_and_stops_at_a_function_that_this_lacks` in `tests/tests/libraries.rs`.
