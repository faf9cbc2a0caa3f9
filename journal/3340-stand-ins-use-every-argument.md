# Stand-ins use every argument, or stop the job

MPI's collectives, OpenMP's variables and Fortran's units each dropped something that they did not know, and answered wrongly with status 0.
Only the chosen designs were built, and none was timed.

## MPI's derived types

| Option | Verdict |
|---|---|
| Stop at a derived type | It would stop ordinary stencil codes, which scatter into subarrays |
| A list of runs for each type | The face of a cube of 1,000 has a million runs, 16 MB for each use by another thread |
| A tree of repetitions, in `main`'s process | Chosen. A subarray takes two nodes for each dimension. A buffer is needed only if neither side is one run |

Open MPI pads the extent of every type to its alignment, and MPICH only that of a struct. The test compares with Open MPI.

## OpenMP's variables

Asking the real runtime would be exact, but libomp must never start in a thread. So about 50 settings were tried natively with both runtimes, and the parser follows those.
The surprises: libomp takes `10` and `truex` for true, counts a bare `KMP_STACKSIZE` in bytes, ranks the three stack sizes in the opposite order, and lets `OMP_NESTED=false` overrule `OMP_MAX_ACTIVE_LEVELS`.

## Python 3.13

| Option | Verdict |
|---|---|
| One lock of the job's from `PyGILState_Ensure` to its release | Cython's `prange` keeps its state across a barrier, so it would deadlock |
| That lock only around making and deleting a thread's state | The collector walks the same list, and a waiter sets bits in the holder's state, both by atomics without traps |
| Make the job strict | Two runs were right, but a contended `PyMutex` parks its waiters on their stacks, which is why Python's own threads are refused even then |
| Stop, by binding imports | It misses a built-in `ctypes`, and code that Numba generates |
| Stop, by a trap on the function's first byte | Chosen |

It does not catch `main` entering an interpreter that another thread has initialised.

## MKL's plans

A stub before every function of MKL's would need no list. But a stub's address holds in one process only, and programs hand pointers to BLAS from thread to thread. So the list names the families that keep plans.
