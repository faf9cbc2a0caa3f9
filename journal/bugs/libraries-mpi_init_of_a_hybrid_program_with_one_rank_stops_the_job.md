# `MPI_Init` stopped a hybrid program

- **Showed as** status 70, for shared memory in an `ioctl`.
- **Fix.** The runtime stands in for a single rank ([1623](../1623-one-rank-of-mpi.md)).
- **Test.** `a_hybrid_program_runs_as_one_rank_of_mpi_and_stops_at_a_function_that_this_lacks` in `tests/tests/libraries.rs`.
