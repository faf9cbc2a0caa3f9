# OpenMP's locks must pass on everything

## The problem

`critical` and the `omp_` locks imply a flush: the next holder sees all that the last one wrote, also outside the lock. The
job's locks carry only what was written under them.

## The options

`benchmarks/regions.c` with 4 threads on 4 nodes, in microseconds for each section of the whole team. Three runs each, taken
in turn, at a load of 30 to 40 on 32 cores, before nodes had an image.

| | One `critical` | 1,024 locks |
|---|---|---|
| Publish before each unlock | 230 to 354 | 81 to 114 |
| Make the lock a publishing mutex (792fc5a) | 40 to 55 | 67 to 89 |
| Publish before each acquire, and before the unlock only if another lock was taken inside | 77 to 118 | 64 to 223 |

The first publishes while everyone else waits. The second is the fastest on a busy lock, which was not expected to
matter so much. But making a mutex publish takes a round of the whole job and a fact that every node keeps for ever, and programs
have a lock for each cell. With 20,000 locks, each used once, by 16 threads on 16 nodes:

| | Seconds | MB sent |
|---|---|---|
| Publishing mutexes | 7.8, 9.7, 10.4 | 55 to 57 |
| Publishing before the acquire | 4.4, 5.9, 5.8 | 31 |

On 4 nodes the two were level, at 2.1 to 3.5 s, but for one run of the publishing mutexes that took 30 s and was not explained.

## The choice

The third, for its cost does not grow with the job. Using the second for `critical` alone would halve the time of a busy
one. That would be a second mechanism, for a pattern that is slow on a cluster either way.

The lock with which gcc merges reductions publishes nothing. All that matters there is written under it.
