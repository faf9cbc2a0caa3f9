# 3004. One rank of MPI

A program for MPI and OpenMP, run as one rank, stopped in `MPI_Init`: Open MPI gave `SIOCGIFCONF` a buffer in the heap.

Entry 1623 in `da73aad4` tried to serve that request. Open MPI 4.1.4 then starts a daemon and threads that poll, so the job is strict, takes no checkpoint, and had no answer after 40 s. Without the daemon it was no better.
That commit stood in for the library instead, and its code is taken over here. With one rank a collective is a copy, a grid's periods fit in its handle, and a message to `MPI_PROC_NULL` is finished at once.

The program's imports are rebound, so `liblockclock.so` exports no name of MPI's, and a serial build's own stubs are left alone. The bindings for Fortran call the C functions, and run as they are.
Any other function stops the job by its name, and so does `MPI_Init` under `mpirun`.

Open MPI was compared with native runs again, in C and Fortran. MPICH was compared only then.
