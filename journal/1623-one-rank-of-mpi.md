# 1623. One rank of MPI

A program for MPI and OpenMP, run as one rank, stopped in `MPI_Init`: Open MPI gave `SIOCGIFCONF` a buffer in the heap. Teaching the runtime that request looked like the fix, so it was tried first, by a shim in the program.

| Open MPI 4.1.4 | Result |
|---|---|
| With that request served | It starts `orted` and threads that poll. The job is strict, takes no checkpoint, and has no answer after 40 s on a crowded machine |
| And without the daemon (`ess_singleton_isolated`, `btl=self`) | The answer, but strict, no checkpoint for its pipes, and no end after 40 s. Why was not looked into |
| **The runtime stands in for it** | 2 s, not strict, and nothing puts checkpoints off |

With one rank a collective is a copy, and needs only the extent of its type. The program's imports are rebound, so `liblockclock.so` exports no name of MPI's, and a serial build's own stubs are left alone.

The bindings for Fortran call the C functions, so they run as they are, and Open MPI's need only five conversions of handles. `objdump` finds no atomic in them.

Open MPI and MPICH 4.0.2 were compared with native runs, in C and Fortran. Two things differed: natively MPICH ignores the displacement of `MPI_Allgatherv` when there is one rank, and names rank 0 as the source of an `MPI_Irecv` from `MPI_PROC_NULL`. We follow the standard, as Open MPI does.

Stencil codes make a grid and exchange halos even with one rank. None of that needs state: a grid's periods fit in its handle, and a message to `MPI_PROC_NULL` is finished at once. A message that waits for its receive, a copy of a derived type and MPI-IO would need some, and stop the job.
