# Imaging jobs that fill their machines

## The question

Does a job that names no mode finish whenever it would under `stop`? The machines were control groups with live figures, as in `tests/privileged/limits`. Each cell is one run, at a load of 60 to 120 on 32 cores.
The share is that of the program's large arrays in all the machines' memory. A loss is of one machine, once the threads run.

| `survey`, whose model `main` fills; three machines of 1.5 GB | Default | `stop --copies 1` | `stop` | Default, with a loss |
|---|---|---|---|---|
| 50% | right | right | out of memory | goes back, and does not fit two machines |
| 75%, 90% | out of memory | out of memory | not run | not run |

A page takes about 1.4 times its size at its home, with its mask, its layer and the heap's waste. So what `main` fills may have two thirds of the memory. That was tried only under `stop --copies 1`.

| `gradient --stack 1`, whose threads fill snapshots; four machines of 768 MB | Default | `stop` | Default, with a loss |
|---|---|---|---|
| 50% | right | right | right, after the fix |
| 75%, before the fix below | out of memory in 4 runs of 4 | out of memory; right with `--copies 1` | |
| 75%, after it | **out of memory in its second batch** | right | goes back, and does not fit three machines |
| 75% of machines of 1.5 GB, in one batch, after it | right | not run | |
| 90% | out of memory | out of memory | not run |

## Look-ahead doubled the job

With plenty of memory, each machine took 1,300 MB for 560 MB of snapshots, of which 450 were its node's heap. Snapshots are indexed by time and then by shot, so each thread's part of a row is followed by another's.
A store's look-ahead ran on into that, and borrowed it: a copy here, and a twin at its owner, for two thirds of all pages.

A worker that goes on from a page which was blank when its node claimed it now borrows nothing beyond the block of its fault.

| Four emulated machines, 3 ms apart, one run each | Pages lent | MB sent | Seconds waited for pages, by 8 threads |
|---|---|---|---|
| `gradient --batch 72`, before; after | 398,000; 31,000 | 579; 113 | 2.4; 3.0 |
| `gradient --batch 16` | 22,000; 17,000 | 46; 48 | 1.5; 2.2 |
| `solver`, `survey`, `wave` | within 3% | within 3% | within 8% |

Narrow rows, whose pages several threads write, were excepted after those runs.

**A wrong guess** was to ask whether that page is still private. It gained nothing, since the neighbour's look-ahead has borrowed it first.

## What is left

A warden that has given its checkpoint up keeps 23 to 37 MB, where it began with 5, and each later attempt takes up to 40 MB more before it finds that it does not fit. That decided the one cell in which `stop` did better: it is 4% of those machines, and `stop` ran at its margin.
The memory is in the allocator's huge pages, as far as was read.
