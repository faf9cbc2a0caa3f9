# Trusted libraries

Nobody will rebuild libm or FFTW with `lockclock cc`, and an imaging code calls both from its threads. Without a list of trusted libraries, every real job would be [strict](1320-unknown-code.md).

## Method

A model searched each library's sources for `volatile`, C11's and GCC's atomics, and `omp atomic` and `flush`, and read the hits. For FFTW, GSL, segyio, libaec and LAPACK it also searched for writable statics and `SAVE`.
That is no line-by-line reading, and it would miss a flag that is a plain `int` in the others.

| Library | Read | Found | Verdict |
|---|---|---|---|
| FFTW | 3.3.10 | statics that only planning reaches; semaphores and a mutex in `_threads` | trusted |
| Reference BLAS and LAPACK | 3.11 | CBLAS's two flags race, but only word its messages | trusted |
| OpenBLAS | 0.3.21 | `volatile` flags and spin locks around its buffers; a thread server that polls | only as a shared library, since each worker then has its own globals |
| GSL, zlib, libaec, segyio | 2.7.1, 1.2.13, 1.0.6, 1.8.3 | zlib has atomics under `DYNAMIC_CRC_TABLE`, which is off by default | trusted |
| HDF5 | 1.10.8, and the sources towards 2.4 | one mutex. Version 2 has atomics in a counter, in a spinning barrier that the library never waits at, and in the subfiling driver, which needs MPI | trusted |
| netCDF, for C and Fortran | 4.9.0 | lazy CRC tables, under the lock that its callers must hold | trusted |
| SQLite | 3.40.1 | relies on one mutex passing on what was written under another | only under `release` |
| libstdc++, libgcc_s, libgfortran | GCC 12 | atomic loads of their own globals | only as shared libraries |
| NumPy | the main branch at `19f26db5eb` | acquire loads and release stores in its argument parser, dispatch table and hashes. All handle Python's objects, and so run under the interpreter's lock | trusted |
| libffi | the main branch at `720d8f0c`, its x86 and closure code | no atomics | trusted |
| CPython | only the internal headers of 3.11 | eight atomic words: the lock's own state, the current thread, and flags that ask a thread to look under a mutex | trusted, as it was in effect before. Threads of 3.13 and later are refused |
| MKL | no source | | unknown |

glibc was not read again. Each worker has its own, and the runtime stands in for what it would do on shared objects.

## Python's ranks

A rank in Python runs whatever it has imported, if only when the collector visits that module's objects. So each compiled package must be trusted, or the job is refused.

| Option | Against it |
|---|---|
| Trust every extension module in a rank | The user's own Cython module, or a package of atomics on buffers, would be silently wrong |
| Trust only what has been read | `import hashlib` would refuse a job |
| **List packages by their interface** | Chosen. A rank shares neither globals nor heap, so a library can reach a shared word only if its caller hands it one. These take only buffers of data |

The list marks those entries as not read, and they do not hold for threads.

## A name is not a library

`libblas.so.3` is a link that may lead to OpenBLAS, BLIS, ATLAS or MKL. So its real path is looked at too. Build ids would be exact, but every distribution and wheel has its own.
