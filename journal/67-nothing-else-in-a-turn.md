# Nothing but the section in a busy lock's turn

## The problem

On 64 machines, packed `records` at Zipf 0.7 ran at 180,500 sections a second, and its longest wait was 2.5 s. The busiest lock has one
section in 64, so it made a turn every 350 µs, although its 25 waiters on each node followed one another without any network.
And the first round of `hot` took 1.4 s, against 0.2 for all later ones.

## Three causes

**Stale pages.** A grant has the worker discard every page that has gone stale meanwhile. A profile of a loaded machine put a
discard at about 19 µs. So the longer a worker has waited, the longer its turn takes, and the longer all others wait. Now the
word of who follows a node, which comes a few machines ahead of the token, has its waiters discard their pages then (723e081).

**First meetings.** A node that was new to the lock fetched its pages inside the section, one after the other. The wrong guess had
been [handshakes](25-sealing.md): making those ahead left the first round at 1.43 s. Now the home tells a newcomer to the line what
to fetch while it waits (723e081).

**The other workers.** A node and its 32 workers share one core. The node woke all whom it had answers for, and the holder's turn came
somewhere among theirs; then the node read its packets before it passed the lock on. Now a grant says whether another node is
waiting. If so the node wakes that worker alone, yields to it, takes its release, and only then attends to the rest (20f10e1).
It gives up after a millisecond, and [tries ever less often](56-taking-turns.md) while sections turn out long.

## Measured

16 machines as 64 nodes, 2,048 workers, runs of 3 or 4 s in turn. The skew is higher than on 64, so that lines are long. Each
block is one rental.

| Thousands of sections/s, and p99 acquire in ms | packed, Zipf 0.85 | spread, Zipf 0.7 | spread, Zipf 0.5 |
|---|---|---|---|
| before | 122, 119; 205, 209 | 127, 134; 85, 82 | 139, 131; 23, 23 |
| pages ahead of the token | 143, 118; 143, 186 | 141, 125; 71, 83 | 146, 129; 22, 24 |
| and page tables freed (below) | 127, 121; 163, 178 | 138, 134; 72, 78 | 141, 137; 20, 22 |
| and built with link-time optimisation | 135, 124; 145, 161 | 140, 132; 69, 75 | 143, 139; 22, 21 |
| | | | |
| the third row again | 131, 139, 139; 177, 160, 152 | 134, 145, 144; 76, 70, 69 | |
| and the awaited worker first | 153, 155, 158; 75, 75, 71 | 142, 145, 148; 57, 57, 55 | |
| | | | |
| MTU 1500: that, yielding once | 96, 89, 96; 137, 139, 128 | 91, 84, 87; 103, 99, 98 | |
| yielding until the release comes (kept) | 95, 92, 96; 127, 136, 133 | 91, 93, 95; 97, 97, 96 | |

The stale pages were the first guess and the lesser part; the order on the core was the greater. Paced at 80,000 a second over 1,250
locks, nothing changed (p99 14 to 15 ms before, 12 to 17 after): there a visit has one turn, and the hop is all.

On 64 machines, on another rental whose `records` at Zipf 0.5 ran as fast, Zipf 0.7 then gave 232,300 with a longest wait of
0.76 s, and the first round of `hot` took 0.29 s. [Entry 140](140-the-figures-of-0.1.md) has all those runs.

On an idle machine of 32 cores, as 32 nodes with 1,024 workers, 332cbef and the changed code ran in turn. Packed at Zipf 0.99 they made 64,300, 67,400 and
67,100 sections a second, against 99,500, 130,000 and 130,500. With 8 nodes, which have cores to spare, nothing changed.

Link-time optimisation gained 2% on average, and took three minutes to build on a busy machine of 32 cores. It stays off.

## What standing back costs

On four cores of one machine, 4 nodes had 16 ranks. One rank on each node used a common lock, and the rest locks of their own.
Sections a second, in two runs of 2 s each, before all three changes (332cbef) and after:

| under the common lock | that lock, before | after | the others, before | after |
|---|---|---|---|---|
| no sleep | 10,815; 10,969 | 16,825; 16,941 | 72,905; 73,769 | 77,879; 76,189 |
| a sleep of 0.3 ms | 1,954; 1,937 | 2,249; 2,255 | 81,323; 80,161 | 57,477; 56,818 |
| a sleep of 2 ms | 451; 452 | 460; 458 | 87,002; 87,239 | 81,381; 82,710 |

A section that sleeps, but ends within the millisecond, looks like a short one. So its node keeps standing back for it, with
nothing running. `bench stencil` with 2,000 sections a second on the same cores made 125 to 130 steps before, and 123 to 125 after.

## Page tables

The same profile showed each machine making 6,200 page tables a second, in fresh memory, for 3.7% of its time. Records that lie 3.2 MB
apart need a table each, and only `--cache` freed them: 128 workers would in the end have had 10 GB of empty ones. Now a table goes with
its last page, in the same system call (6e96b77). The gain in speed is within the noise.

## What is left

That profile, of one machine in eight at full load, in percent of its four cores:

| | in all | of which |
|---|---|---|
| the four nodes | 34 | their own code 16.5, with no function above 1; sending 8.5 |
| 128 workers | 27 | their own code 11, mostly the first instructions after each sleep |
| the machine's tunnels | 22 | |
| idle | 17 | |

Of the 6.5 datagrams in a section of a whole run, 5 are the floor's, 0.85 are each node's first fetch of each page, and by
calculation 0.4 are backups telling their primaries how far they have come, every 20 ms. Telling them less often would make a section that only reads
wait for a round trip more often. It was not tried.
