# Unknown code

## The problem

Version 0.3.1 was either right or fast. Its default ordered every store, and `survey` took over 100 s on 16 machines where `auto` took 19. Under `auto` three guesses switched ordering on: a loop in the executable that looked like a poll, a
thread whose registers stood still, and a spin lock that kept failing. They missed a load that looks once, and one of them made `gradient` take over 75 s in place of 19, without a word.

Marked code needs no order, since each of its atomics is a call. What is left is to know when *other* code runs beside another thread.

## Finding that moment

| Option | Against it |
|---|---|
| Strict if any unknown file is loaded | HDF5 links curl and all that it needs, and Python loads dozens of modules. Every real job would be strict |
| Look at the program counter at each tick | A guess again: a release store takes nanoseconds |
| Rebind the calls into unknown files | Misses function pointers, virtual calls and generated code |
| **Take away the right to execute** | Chosen. It is exact, costs nothing until the code runs, and a checkpoint keeps it with the mapping |

`main` may run such code while it has no company, so it must be able to find out that it has none.

| Option | Against it |
|---|---|
| A shared count of living threads | A lock at each creation and exit, in every job. A thread that dies under `continue` never subtracts itself |
| **Ask at the fault** | Chosen. A program that has never called `pthread_create` needs no message. Any other asks each living thread for its role, and remembers those that can never be company again |

A file that has been opened is closed again at the next region or thread. So a loop that calls HDF5's unknown neighbour between regions pays one fault and two `mprotect`s a step.

A thread of Python's is no company while it runs only trusted code, since nothing is handed to that by a plain store. Ignoring such threads altogether would have been simpler, but one that calls a marked kernel through `ctypes` can take a
flag from unknown code in `main`. So marked files are closed in its process too, and its first fault there makes it company.

## What is decided without a fault

- An unknown executable that creates a thread, or has the body of the first region. Its job is then strict before that thread starts, just as in 0.3.1.
- An unknown library that stands in for a function of libc's, and an unknown executable at a fixed address. The runtime's own threads may call those with every signal blocked.
- An unknown executable of ranks is refused by the launcher. At first only the ranks refused it, at their first region. By then `--data` had a job in it, and the corrected command was refused for that.

## What faults and does not count

- Destructors. Every linked library runs some at `exit`, often beside detached threads. They count only if marked code has called them.
- Trampolines of GCC's and libffi's, which the handler steps over. Otherwise a `ctypes` callback would refuse a rank.

## Turning strict in mid-run

The old guesses did this already: note it in a record, publish while all stand still, and let each thread look at the record before its next step. Two gaps were found by reading, and neither was reproduced.
A thread that was starting missed the interrupt, so it now looks as it begins. And an atomic update that was under way could be mixed with the first plain store to its word, so the turning thread waits for those.

## What ordering had hidden

| With unordered stores under the default | Now |
|---|---|
| A thread that ended with a mutex held had its section discarded | It stays locked, as in POSIX |
| A signal that `main` had blocked did not go to a thread that computes | It does, since a handler's atomic and `volatile` stores are calls |
| Floating-point updates formed no runs on a busy machine: 8,000 took 6,105 to 7,951 sections, and 47 when strict | 47. Standing still for the others' updates had counted as a gap between one's own |

A strict job now always sends what was printed before it shows its stores. That too had depended on the guess that the executable polls. It made a full disk fail two `fflush`es where one fails natively, since the error was owed in `main` as well.

## Ranks and `continue`

A strict section cannot be discarded, so their ordering stopped at each lock, and never covered a rank with two threads. It is deleted, and `--strict` is refused there.

The Rust crate at first marked any program that used it. But a threads program shares the words of `std`'s channels too, whose release stores are plain moves. So its mark holds only for ranks.

## What went wrong

Generated code is whatever `/proc/self/maps` shows as executable and no loaded file has. That is also true of a library while the loader maps it, so `iconv_open` in a thread made a job strict. The fault now looks again.
