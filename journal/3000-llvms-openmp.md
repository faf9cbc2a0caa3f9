# 3000. LLVM's and Intel's OpenMP

Every build by clang with `-fopenmp` was refused. Its interface, `__kmpc_*`, now runs on the same teams, loops, locks and tasks as GCC's, from `preload/src/openmp/kmp`.

## Options

- **A shim in C over `GOMP_*`** was the prototype. It copied up to 260 arguments for each region, kept its own idea of a serialised region, and gave `threadprivate` copies whatever thread 0 had by then. So the core gained three things instead: a region says how its body is called, a task can begin and end in separate calls, and a loop can be inclusive.
- **A reduction as libomp's tree** hands one thread pointers into the others' stacks, at a fault for each. Every thread is told to merge under the lock instead, which [marked code posts](3001-posting-for-clang.md).
- **A task's reduction** needs no copies, since a task runs in the thread that makes it.
- **Static loops with `depend(sink)`** go from chunk to chunk without a call, and clang gives them chunks of 1. A wait shows how far its thread has come, and the turn passes on there.

## What went wrong

- **libomp must never start in a thread.** At first the functions that need no team were left to it, and seemed to work. But it registers itself under the process's id, which all threads share, and a second one aborts if it comes at the wrong moment. `omp_get_wtick` is enough. So all its names but `omp_get_wtime` are now ours, have a constant answer, or stop the job.
- That rebinding missed executables that define no dynamic symbol. GNU's hash table is empty there, and they seemed to import nothing.
- **Native runs are a poor reference.** clang 14 gives threads no copies in a reduction over a section of a global, and `scan` and `lastprivate(conditional)` differ from GCC's. libomp lost a `lastprivate` of a dynamic loop in two runs, and 14 aborts in an untied task with `if(0)`. So the tests compare with GCC's build.

## What was run

clang 14, 22 and 23 with their libomp, and Intel's libiomp5 from PyPI under clang 14. One subroutine by flang 22 gave the native answer, in a strict job: the wrapper does not mark flang's code. None of Intel's compilers was at hand.

[3002](3002-llvms-own-tests.md) has LLVM's own tests.
