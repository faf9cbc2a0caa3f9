# One migration through each interface

Our yardsticks are all C, and all have been tuned for. [`benchmarks/interfaces`](../benchmarks/interfaces) has one small Kirchhoff migration as five kinds of author would write it, each with its language's habits, and with one digest.

## The worst gap: `std::async`

The first runs were of 600 shots of 15 ms on four emulated machines, on a loaded computer, so only their bytes count. The C++ program sent 543 MiB, though its threads share nothing but a counter.

libstdc++ sets a future's result within `std::call_once`, and computes it there too. We ran an initialiser as a critical section, so that it is discarded if its thread dies. So each task was one long section: every page that it wrote was copied and compared, and each atomic saved all that.

| Option | Verdict |
|---|---|
| Recognise libstdc++'s caller | Lost. Any long initialiser has the same cost, and the function is inlined |
| Leave the section once it has lasted long | Lost. A section that has been saved in part needs the same waiters, and a timer too |
| Where no death is outlived, mark the word as running, and have others wait on a condition | Chosen. It costs one more short section for each `pthread_once` |

That migration then sent 2 MiB. The test's program sends 0.3 MB under `restart` where it sent 612, and 0.4 under `stop` where it sent 1,155. With `continue` a task is still a section. Local statics are as they were.

## After that

`49fee041c` without link-time optimisation, on 32 quiet EPYC cores: six emulated machines of four threads with `--link 100us,1200M`, in each interface's default mode, against 24 native threads. Seconds, in three runs. A shot takes only about 20 ms.

| | 96 shots: native | Jobs | 3,000 shots: native | Jobs | Ratio |
|---|---|---|---|---|---|
| Fortran, a `reduction` of the image | 0.10 | 0.54, 0.53, 0.53 | 2.2 | 3.6, 3.5, 3.8 | 1.6 |
| C, `critical` for each shot; `main` has 1.2 GB of input | 0.16 | 0.75, 0.68, 0.70 | 3.6 | 11.3, 9.3, 9.5 | 2.6 |
| C++, futures and an atomic counter | 0.11 | 0.79, 0.84, 0.90 | 2.4 | 6.4, 6.5, 6.7 | 2.6 |
| C ranks, a lock for each strip | 0.15 | 0.51, 0.46, 0.49 | | cut off by the script's limit within seconds | |
| Rust threads, strict | 0.23 | 2.8, 3.1, 2.9 | | not run | |

The worst gap is now Rust's threads, which no wrapper marks. For C++ it is probably the 3,000 atomics whose result is used, at each of which all threads stand still.
