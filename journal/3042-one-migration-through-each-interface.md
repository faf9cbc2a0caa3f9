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
