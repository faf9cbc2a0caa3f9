# Each feature through each interface

The yardsticks are in C, and use few features. `benchmarks/features/table.py` times the others, on inputs that nobody had tuned for.

A figure is the microseconds in which each of four workers uses the feature once: **native / on four emulated machines**, over loopback, in the default mode. Ranks have no native run, and plain Python has one thread.
It is one run of 64ced549's `quick` build, on a virtual machine of 32 cores that ran three of these at a time and nothing else. Waking a thread takes about 50 to 100 µs there, natively too.
Small is 256 bytes, and large 8 MB. The array has a million floats, and the short one 16 doubles.

| Feature | C threads | C OpenMP | Fortran OpenMP | Python | C ranks | Python ranks | Rust ranks |
|---|---|---|---|---|---|---|---|
| Start and exit, in ms | 4.7 / 290 | 9.6 / 300 | 13 / 310 | 71 / 540 | 43 | 160 | 110 |
| Barrier | 140 / 67 | 0.69 / 64 | 0.78 / 61 | | 51 | 40 | 53 |
| One mutex | 0.14 / 260 | 0.32 / 1,700 | 1.4 / 1,200 | | 350 | 500 | 430 |
| A mutex each | 0.014 / 14 | | | | 64 | 50 | 49 |
| Read lock | 0.13 / 1,300 | | | | 860 | | |
| One atomic | 0.053 / 1,700 | 0.11 / 0.016 | 0.31 / 0.076 | | 3,100 | | |
| An atomic each | 0.0048 / 0.049 | | | | 2,400 | | |
| Condition variable | 380 / 3,500 | | | | 600 | | 10,000 |
| Semaphore | 160 / 3,500 | | | | 3,100 | | |
| Reduce a scalar | | 0.68 / 180 | 0.74 / 550 | | | | |
| Reduce a short array | | 1.4 / 13,000 | | | | | |
| Reduce an array | 2,200 / 50,000 | 3,200 / 62,000 | 2,300 / 66,000 | | 200,000 | | |
| `dynamic` loop | | 2.9 / 66 | | | | | |
| `single` | | 0.67 / 57 | | | | | |
| Allocate, small | 0.027 / 0.27 | 0.025 / 0.27 | 0.078 / 0.35 | 35 / 43 | 0.029 | 31 | 0.027 |
| Allocate, 200 KB | 4.8 / 6.8 | 3.8 / 5.6 | | | 3.8 | | |
| Allocate, large | 410 / 280 | 220 / 290 | 870 / 880 | 440 / 280 | 190 | 2,000 | |
| `realloc` to 1 MB | 23 / 110 | 24 / 74 | | | 20 | | |
| Write, small | 1.8 / 17 | 1.6 / 16 | 0.85 / 660 | 2 / 17 | 6.2 | 2.5 | |
| Write, large | 4,600 / 11,000 | 8,200 / 11,000 | 24,000 / 93,000 | 1,700 / 8,000 | 2,600 | 2,100 | |
| Write a line of text | | | 2.5 / 1,800 | | | | |
| Read, small | 1.3 / 9.5 | 1.2 / 9.1 | 0.82 / 2,300 | 0.75 / 8.9 | 4.5 | 0.96 | |
| Read, large | 6,600 / 9,000 | 4,000 / 9,000 | 6,100 / 160,000 | 400 / 6,500 | 3,400 | 1,600 | |
| Seek and read a trace | 3 / 32 | 3.5 / 36 | | | 17 | | |
| Create a file | 13 / 260 | 14 / 310 | 22 / 3,600 | 20 / 400 | 20 | 28 | |
| Open a file | 3.8 / 240 | 4.3 / 240 | | 9.7 / 430 | 15 | 15 | |
| Print | 2.8 / 5.9 | 2.6 / 6.6 | 21 / 1,500 | 9.4 / 91 | 0.78 | 120 | 14 |
| Internal write | | | 4.7 / 1.7 | | | | |
| `random_number` | | | 0.071 / 0.07 | | | | |

## What was fixed

Of the features that need no other machine, a large read or write lost the most time. The kernel is given a private copy, which was fresh memory with a fault for each page. That copy now asks for huge pages.

| 200 reads of 8 MB by one thread, three runs in turn on a loaded machine, by `perf stat` | Processor time of the whole job, ms | Faults |
|---|---|---|
| Native | 240; 280; 261 | 2,100 |
| Before | 1,478; 1,532; 1,623 | 416,000 |
| After | 871; 852; 903 | 7,700 |
| After, with one read | 297; 306; 296 | 6,800 |

So a read takes 2.9 ms where it took 6.2, and natively 1.3. The rest is zeroing the copy and copying it.

## What was not

These gaps are larger, and each needs a new mechanism.

| Gap | Cause | Next step |
|---|---|---|
| A short array's reduction takes 70 times as long as a scalar's | GCC merges it in a loop, which `compiler/src/gcc/merges.rs` cannot follow. So a lock visits each thread, each waits for its tag, and the barrier has a round | Post the loop's updates. That needs the flow of pointers from before `GOMP_atomic_start` |
| A rank's atomic on a word of its own takes 50,000 times as long as a thread's | Ranks have no tokens | Give them those under `stop` and `restart` |
| Fortran's small transfers take 40 to 250 times as long as C's, and a large read 18 times | Every unit is `main`'s, and a `READ` carries its item both ways | Keep a unit in the thread that opened it |
| Fortran's `print` takes 230 times as long as C's | libgfortran does not buffer a pipe, so each line is an RPC | Hold lines back until the next synchronisation |
| Rust's condition variable took 17 times as long as that of C's ranks | Not found. On a loaded machine they were alike: 7 and 16 ms, against 13 and 14 | Repeat both on a quiet one |
