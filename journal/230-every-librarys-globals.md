# Every library's globals

## The problem

Whether a library's globals were shared depended on its folder: those in `/usr/lib` were "the system's", and each thread had its own.
But that is where FFTW, GSL, HDF5 and x264 are installed. Compared with native runs, GSL's threads ignored the seed that `main` had set, FFTW's
threads never got their work, and threads that wrote shots to one HDF5 dataset left most of them out. That last job printed a wrong sum and ended with 0.

## The rule

A library is shared unless it is one of the runtimes, which we know by name and stand in for. The list of folders is gone, and so is the exception
to it for Python's modules. Nothing else had to change: withheld constructors, holes for the loader's tables and `dlopen` already worked for any library.
`x264 --version`, with 137 libraries, took 0.6 s as a job where it had taken 0.3 (single runs on a crowded machine, the first a `quick` build and the second a `release` one).

Two cases follow from the rule. What a private library needs must be private too, or its constructor would call a library that has not been constructed.
And if some other library is initialised before ours, as `libpthread` is before glibc 2.34, every worker has already run every constructor. That
used to make all libraries private without a word. It now stops the job, and has not been tried on such a glibc.

## OpenBLAS is the one exception

It was run both ways. Four OpenMP threads on two nodes each multiplied 300 matrices of 200 by 200, with the default options. Single runs, on a crowded machine:

| | Seconds | With `openblas_set_num_threads(4)` |
|---|---|---|
| Natively | 0.24 | right |
| Shared | 7.35 | all four threads spin, and the job had not ended after 15 s |
| Private | 1.07 | stops, with the reason |

Its globals are a pool of work buffers under one mutex. Shared, each call takes that lock twice, and gets a buffer that another machine wrote last.
Its own threads hand work over with plain loads and stores, so sharing would not make those work either. So it stays private, wherever it is
installed. That includes the copy in NumPy's wheel, which used to be shared.

A private library cannot have threads, since they would look for their work in their own globals. So `pthread_create` and OpenMP's regions stop the job
when their routine lies in a private library that is no runtime. `OPENBLAS_NUM_THREADS` is now 1 whatever the user has set, as job scripts often set it.

## TBB is refused

With shared globals, TBB's `parallel_for` stopped at a pointer into another thread's stack, and we took that for enough. In twenty more runs, 17 stopped so, and
3 jumped into the heap; an earlier one had crashed. Its threads hand tasks over with release stores, which are plain here, so we suppose that those ran a task
that they had seen only half of. That might as well have given a wrong sum, so the job now stops when TBB first starts a thread.

## Other people's programs

Under the default options, on three nodes and on four of two workers, each gave the native bytes in four runs of four: x264 with 8 threads on 30 small frames, and PARSEC's
`dedup` with 4 threads a stage on 11 MB. They took 39 to 75 s, on an overloaded machine, where x264 natively takes under one. So they are right, and of no use on a cluster.
FFTW's threads, in its POSIX and its OpenMP build, plans made under `critical`, and the HDF5 program above were right too.

## What the runtimes still keep

| | Before | Now |
|---|---|---|
| A thread reads what `gmtime` gave `main` | The year 1900, from its own copy of libc's buffer | The calendar's, user's, group's and host's functions return a copy in the heap |
| `getpid` in a thread | Its own process's number | `main`'s. The system calls that programs make on that number are turned back to the caller's process, since on another machine it may be a stranger's |
| A mapping made with `PROT_EXEC`, which is private | Another thread found nothing there, or something else | It gets addresses of its own, so that another thread's use faults and can be explained |
| `std::locale::global` | Other threads kept the classic locale | A warning. Stopping would refuse the many programs whose threads format nothing |
| `dlclose`, a new build, and `dlopen` again | The old code | The job stops |
| `malloc` and `free` of 300 MB, again and again | Null at turn 32,768, since such blocks never got their addresses back | One that no other thread has known of is dealt again. If others use up the addresses, the job stops |

`getpid` is a stand-in for the function, and not for the system call, because libc's own `raise` and `abort` need the true number.
We found no general way to catch a pointer into libc's data: every worker has that library at the same address, so nothing faults.
