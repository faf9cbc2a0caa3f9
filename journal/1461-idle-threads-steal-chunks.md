# Idle threads steal chunks

A `dynamic` loop was dealt under the team's lock, and if its first chunks were short the rest became static blocks ([101](101-dynamic-loops.md)). So a loop whose costs rise from nothing did not balance.
Each draw was also a section, whose unlock published all that its thread had written: on 16 machines that lock had 1.1 s of the 28 of a migration with rising costs.

All runs here were on a machine at a load of 60 to 110, where workers have a lower priority than a native run. So the counts say much and the seconds little.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A counter at the leader, with the next chunk asked for ahead | Lost. It gives up locality, and a checkpoint would find an answer on its way |
| Deques in the nodes | Lost. A node's state is in no checkpoint, and each chunk would be a request to the node |
| Thieves that try only a few neighbours | Lost. One busy thread would be helped by few, since a thread that has gone to the barrier cannot come back |
| A board at the leader that says whom to rob | Lost. Two round trips for each steal, and all go to one process |
| Deques in the workers' private memory, and a census in every request and response | Chosen. A checkpoint has them for nothing, and 512 threads learn that a loop is over in at most 18 requests each, on average |

A steal is an RPC, which the victim's receiving thread answers itself. With a deputy for each caller, a team of 256 could have come to 65,000 threads.

- **`lastprivate`.** GCC lets a thread copy out its variables if its last chunk was the loop's. So that chunk is kept apart until all others have begun.
- **No refusals.** A victim that expects to finish within 5 ms says "later", and gives if it still has chunks then. An estimate that could say "no" would bring back the first bug.
- **`monotonic`** loops are dealt as before. Stealing upwards only would balance rising costs and not falling ones.

## Results

The simulator runs 2,000 loops of rising, falling and sparse costs on 2 to 40 threads, whose speeds differ twofold. Each ends within 3% and 50 ms of the bound for a greedy schedule with a free counter.

On four nodes of two workers, with `--link 2ms,200M`:

| | Dealt | Stolen |
|---|---|---|
| A migration of 200 frequencies with rising costs, a word for each in every trace, under `restart` | 220 sections, 570 faults, 14.3 MB | 5 sections, 256 faults, 8.6 MB |
| One of 128 with interleaved images and a `critical` after each | 276 sections, 1,574 faults, 210 MB | 133 sections, 1,528 faults, 213 MB |

The second column has the [lanes](1462-a-lane-of-the-heap-for-each-thread.md) too, and other changes to the runtime of that hour. The second row's bytes are its `critical`'s and its faults'.

The price is paid by a stencil with a `dynamic` loop in each step, on so noisy a machine. These are two runs each of one build, and one of the last.

| Round trips, and MB | `static` | `dynamic` | `monotonic:dynamic`, as all were before |
|---|---|---|---|
| 1,024² cells, 400 steps | 448 and 475; 18 and 18 | 588 and 611; 12 and 15 | 1,334; 21 |
| 6,144² cells, 100 steps | 194 and 199; 122 and 148 | 452 and 246; 271 and 164 | 388; 147 |

## A wrong first guess

At first each thread backed off if its own attempt had cost more than it had gained. In a triangular loop of 32 threads nearly all did, since the first run pays for finding the others.
The next runs were static. Then one thread came back alone, and asked 31 that had left, one after another: 270 ms after a loop of 200.
Now the census carries the team's best gain and worst wait for pages, and a thief gives up after three victims on other nodes that have left.

**Left.** A stencil on machines of unequal speed would gain from blocks that move for good. Stealing gives them back at each step, and so backs off.
A first steal from a thread takes two more round trips, to learn its number and its node.
