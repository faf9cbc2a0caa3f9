# Going back, on real machines

**The problem.** `--on-failure restart` had been run only on posed machines, where a round trip is free and memory is plenty.

All runs here are of the `quick` profile, on 16 virtual machines of 4 cores and 16 GB, with 64 threads, unless eight are named. Their speed drifts:
one and the same `survey` with `--run-ahead` took 39.3 s, and an hour later 46.6 s. So a ratio from one pair of runs is rough.

## One page at a time

The checkpointer asked for its pages as a worker faults, one run after another. It now asks for all at once.

| `survey` | Before | After |
|---|---|---|
| Pause, with a checkpoint every 4 s | 354 to 448 ms | 193 to 252 ms (the last three of a run) |
| From a machine's loss of power until the workers run again; 5 s of it is the timeout | 10.4 s | 5.4 s |
| The same for `main`'s machine, later in that job | 15.4 s | 6.9 s |

The second of those jobs was right, and took 180.5 s, against 112.8 s without checkpoints or failures. The two failures account for about 12 s
of standing still and 17 s of lost work, and having fewer machines for about 11 s. The other 27 s were not explained; [entry 128](128-what-a-loss-costs.md) looks for them. A worker that was killed, with no machine lost, cost 10.0 s, of which 4.0 s was lost work.

## What checkpoints cost

The interval followed from the pause and a quarter of the time of sending. That was a wrong guess: `wave` needs the network for its halos, and
hardly moves while a checkpoint is sent. All of that time now counts.

| One pair of runs each | `--run-ahead` | `restart` | Ratio | Checkpoints | Later pauses | Sent each time, of |
|---|---|---|---|---|---|---|
| `survey`, 768 shots, counting a quarter | 112.8 s | 113.7 s | 1.01 | 6 | 380 to 534 ms | 350 to 380 MB, of 655 |
| `wave`, 2,048 planes of 256 squared, counting a quarter | 237.4 s | 275.1 s | **1.16** | 17 | 89 to 241 ms | 1.13 GB, of 1.69 |
| `wave`, 1,024 planes, counting all | 215.1 s | 226.2 s | **1.052** | 8 | 64 to 135 ms | 569 MB, of 860 |

In their second halves those two `wave`s' steps were 1.07 and 1.003 times as long. A short job pays more, since the first checkpoint comes after 5 s
whatever it costs: 40 s of `wave` took 44.5 s with one.

## 64 GB

[`hoard`](../benchmarks/hoard.c) fills 4 GB on each machine. At first that ran them out of memory. A page and its reference counts took a block
of 5 KB, and nothing looked at what was free. Pages now have blocks of their own size, and a checkpoint that does not fit is put off.

| | Pause | Until whole | Sent |
|---|---|---|---|
| The first | 5.3 s | 43 s | 68.8 GB |
| The second | 1.0 s | 2.7 s | 1.5 GB |
| Later, with 1% rewritten | 107 to 127 ms | 0.9 to 1.0 s | 0.72 GB |
| Later, with nothing rewritten | 59 to 91 ms | 0.4 s | 6 to 7 MB |

Each warden then had 9.7 GB, and its machine 2 GB free. With 1% rewritten every second, no checkpoint after the first fitted, and the job said so and ended right.

When one of those machines lost power, both copies that had to be made again went to one survivor. It ran out of memory, and so did the next, until the job
stopped for a lost part. Copies are now spread, and a machine that has no room for its own stops the job with that reason. [Entry 128](128-what-a-loss-costs.md) has the job survive.

## After every machine has stopped

Two jobs on eight machines each, `survey` and `wave`, lost all power five times, and were resumed each time. Twice they were taking one checkpoint
after another, and one disk of `wave`'s was found with a share of the next. Before the last resumption a bit of one share was flipped. It was named as damaged,
another machine's copy was used, and both jobs ended with their native digests.

The independent check then found that a disk which is put back to an older copy can have the right checkpoint, and yet lack the end of the undo log.
Some files were then not put back. Those that were open stopped the job, but a closed one would have gone unnoticed. The longest log now counts.
