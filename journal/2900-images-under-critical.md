# Images that are added under `critical`

## The problem

`image[i] += part[i]` under `critical` is how most imaging codes stack. The image toured the machines: 9.1 s of `gradient --shots 512 --stack 1`'s 22.9 on 16 real ones, and that grows with their number.
[Posting](2770-posted-updates.md) refused such a section, since it loads shared memory: its addends, its bounds and its pointers. Another section of that name might change them.

## Options

| Option | Verdict |
|---|---|
| Prove in the compiler that the addends are private | They lie in the heap, have been passed to functions, and the bound is a global |
| Take the lock only to read the operands, and post the additions | Still a turn for each thread. To copy 5 MB takes about 10 ms, and 256 threads would wait as long as for the tour |
| Withhold the targets' pages, so that a load of them faults | A misfit that is added in the same section shares a page with the loop's bounds |
| Look for conflicts when the logs are applied | Too late: `x += y` beside `y += x` has no serial order by then, and the job would have to stop |
| **Run it without effects, have its footprint admitted, and else run it again under the lock** | Chosen. It is optimistic concurrency control, with two messages to `main`'s process and no turn |

A thread that takes the lock in earnest must first see all posted sections applied, and cannot ask: a log is settled where no message can be sent. So each section also posts `+= 1` to a counter, which rises however its log is applied.
That thread may hold another `critical`, for which an earlier part of the same log would wait. So such a section joins only a log that has no other name, and its updates take no lock but that of all atomics.

The wrapper proves 12 of the 14 forms that were tried, in C, C++ and Fortran, from `-O2` to `-O3 -march=native`. It misses an assignment to a whole allocatable array, which may call `realloc`, and a counter that GCC keeps in a register.
Vectors of fused updates had never been proved, and are now posted 16 bytes at a time.

## A wrong guess

A section that had missed an update was at first only found at its end, or whenever its loads had doubled. We took what it computed meanwhile for harmless. A review at once had `fold[i] += w[i]`, followed by `image[i] += t[i] / fold[i]`, die of SIGFPE.
To catch the signal would have left wild loads, and the runtime's own stops. So no such load is made any more. Each instruction has a window that is free of targets, and a thread with new targets waits for the sections that began without knowing of them.

## What it gains

`gradient --shots 96 --batch 48 --stack 1`, on 12 emulated machines of two threads with `--link 2ms,200M`, on a quiet machine of 32 cores. Single runs, on two rentals whose native times were 4.3 and 3.7 s.

| | Before | After |
|---|---|---|
| The job | 6.4 s | 5.8 s |
| Lost to stacking | 1.2 s | 0.7 s |

## What is left

- The arbiter has unit tests and whole programs, but is not under the simulator, which has no RPCs.
- Each thread sends its whole image. Integers, and floats under `-ffast-math`, could be summed within a node first.
