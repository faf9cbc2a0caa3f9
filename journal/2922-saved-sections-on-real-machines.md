# Saved sections on 64 real machines

## The questions

One machine cannot say what a packet costs between virtual machines, nor how unequal those are.

1. Does a witness for every release pay there, though it costs rate on 32 cores?
2. Is the wait of a paced run set by a few machines that are always slow, as the model has it, or by all in turn?
3. What rate holds for three minutes with a slowest 1% under 100 ms, beside the bare messages' rate, with one node to a machine and with four?
4. Does a loss of power at that rate lose a write, and how long does the backlog last?

## The method

`bench records --layout spread --skew 0.5 --on-failure continue`, on two rentals of 64 virtual machines of four cores, 2 to 3 ms apart, built without link-time optimisation. Each figure is one run, and every answer was right.
On both rentals half a dozen machines had 50 to 70% of their time stolen. A node takes minutes to meet all 20,000 pages, so no short run was quite warm.

[Entry 2920](2920-four-hops.md) answers the first question: it pays.

## The rate

| Second rental | Workers | A second | Slowest 1% of waits for a lock |
|---|---|---|---|
| `wire_floor`, unpaced | 2,048; 4,096 | 95,000; 169,000 | 47 ms; 37 ms |
| lockclock, unpaced, 14 s | 2,048 | 125,000, rising to 140,000 | 57 ms |
| paced at 118,000, which is 70% of the better floor, 15 s | 4,096 | 114,000 | **4.7 s, growing** |
| `wire_floor`, paced at 40,000, 10 s | 4,096 | 40,000 | 48 ms |
| lockclock, paced at 40,000, **180 s** | 4,096 | 40,000 | **147 ms;** the median 4.7 ms, and the longest 9 s |
| the same as 256 nodes, 30 s, cold | 2,048 | 39,000 | **2.2 s** |

**The aim is missed.** An even pace gives each machine a 64th of the arrivals, which is more than the slowest 1%. A machine with two thirds of its time stolen makes 340 to 550 sections a second, where the median makes over 2,000. So one such machine's own workers set the tail from about 30,000 a second on.
A section costs a machine 0.8 ms or more there, two thirds of that in the kernel, with its 4.5 packets.

As 256 nodes, both rentals dropped their most starved machine as silent. A section then sent 10 packets and 2,250 bytes, against 4.9 and 1,770, with the fetches of a job that was still cold.

## A loss of power

At 40,000 a second, no saved write was lost. The rate fell to 24,000 as workers met the dead home, rose to 67,000 after 2.1 s, and was back at its pace after 3.3 s. One starved machine had a backlog before, and kept it.

## Moving shards away from slow machines

Some machines stay slow for five minutes and more, but the worst changed from run to run. So homes were moved while the job ran. Each node timed the voters' answers to its heartbeats. Where that was 2.5 times the median,
the leader gave its shards to nodes that already shared one with their backups, by the steps of a joiner.

| Unpaced, from the 16th second to the 30th | A second | Longest section |
|---|---|---|
| shards stay | 111,000 to 140,000 | 0.5 s |
| they have moved, at the sixth second | 100,000 to 126,000 | 1.6 s, and 2.3 s during the move |

The slow machines' own workers made about a quarter more, and the job no more. The model had put all of a machine's time into homes and workers, and none into waiting for its host.
Forced into random seeds, the move also broke a promise: an epoch wakes every waiter of a condition variable, which only a failure may do. That was the only kind of failure in 4,100 seeds.
The commit "Move shards away from machines that are slow" has it, and the next removes it.

## What was not built

**A short lease on being a home.** No lock now waits for a dead backup or witness, but one whose home has died waits for the failure timeout. A new primary may grant only once every member has reported its tokens, and a silent node's workers may hold locks of which only it knew.
So grants to a home's own workers would have to be logged, and its cached pages and bindings leased too. Its epoch would also wake condition variables' waiters, for a machine that may not have failed.
