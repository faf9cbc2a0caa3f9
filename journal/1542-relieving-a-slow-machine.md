# Relieving a slow machine

## The problem

Real machines differ by two times or more. One that is offered more than it can do keeps everybody waiting who needs its locks.

## What to measure

| Signal | |
|---|---|
| A test of speed at the start | not built: neighbours on the host come and go |
| The share of time that a node's loop is busy | not built: it misses waits for a core, the kernel and the host's network, and a node that spins is always busy |
| The round trip of a heartbeat | built: it is the wait itself, costs nothing, and the simulator has it |

So shards are not dealt by weight. They leave a machine until its queue is gone.

## What to move

Filling a new copy would load the slow machine with the whole shard just when it is behind. Reversing a chain moves nothing, and a backup's appends are lazy and share packets.
But the machine keeps a backup's work and its own workers', and a job with one copy cannot be relieved.

## Figures

In the simulator, eight machines have 16 workers each, and one takes twice as long over a packet. This is the 99th percentile of each second, from arrival
(`cargo test -p lockclock-sim --profile sim --test scripted balance -- --nocapture`).

| Second | 1 | 3 | 5 | 6 | 7 | 8 | 9 | 10 | 11 to 16 |
|---|---|---|---|---|---|---|---|---|---|
| Wait, ms | 28 | 128 | 498 | 579 | 370 | 254 | 24 | 68 | 21 to 29 |
| Shards that it leads | 8 | 8 | 8 | 6 | 6 | 4 | 4 | 2 | 2 |

The load was chosen so that it falls behind, and could keep up without its homes. The thresholds have not been tried on real machines.

## What failed

- At 2.6 times slower, and before releases went to witnesses, the machine gave up every shard and stayed 1.8 s behind.
- With four workers to a machine, a slow machine's own workers fall behind while its queue stays short, and little moves.
- Where all machines are alike and overloaded, the queue stands at the busiest, and there is one move. It gains nothing: 1,150 sections a second before, and 1,080 to 1,120 after.
- A new leader forgets which machines have been relieved.
