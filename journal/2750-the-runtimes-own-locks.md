# Chunks and fresh memory take no lock

## The problem

Under `release` every lock publishes, the heap's and the dealer's too. If threads' results lie among each other, each publication sends each page to all its writers. And all threads took those locks in turn.

## Chunks

| Option | Outcome |
|---|---|
| Keep the lock, and skip its publication | Not built. A prototype that did so for all of the runtime's locks crashed a public code |
| A counter in the leader's node | Not built. A checkpoint has no state of a node's |
| A question to the registry | Not built. It is logged, and would change the format of `--data` |
| An ordinary RPC to the leader's process | Not built. Each caller has a deputy thread, so the leader would have one for each member |
| An RPC that the receiving thread answers by itself | Chosen. A checkpoint has no mail in it, and has the decks as part of the leader's memory |

No node asks ahead, and no thread's first chunk is its number, since a `master` may poll for results before it comes to the loop. That hung before too, if the loop had short chunks or at most one for each thread, since those went in blocks.
To steal a block later is impossible: `lastprivate` needs each thread's chunks to ascend, and `master`'s block is the first. So blocks are now set aside only once all members have come while chunks were left. A `master` that polls only in a later pass still hangs, and has a case.

The leader draws with no delay, so the first chunks that end are now all its own. A loop whose cost rises from nothing would be judged short by those. So the early verdict needs chunks 16 times shorter, and the others go in batches and are judged at the end.

## The heap

| Option | Outcome |
|---|---|
| A fixed range for each worker's number, with a quota for each node | Not built. Numbers have no bound, and a quota refuses what the job has room for |
| The accounts in `main`'s process, asked by the same RPC | Chosen. The first visit brings a range of every class, and credit that grows with use |

Used blocks still pass through a lock, on both sides, since their old bytes must be published and stamped before the new.

## The publication that comes unasked

To measure one and wait a hundred times as long was written first, and dropped: load stretches that time, and the first publication, which is the dearest, would still be made. It now waits a second for each megabyte that the thread has open.

## And the news that comes unasked

A thread that only computed also gave up its stale pages every 64 ms. That had cost little while every writer of a page was sent the others' diffs. Once writers of many pages got notices instead ([2792](2792-first-use-of-an-allocation.md)), each thread that ended
made all the others fetch their pages again, and a second fault subscribed them. So that period grows with the megabytes too, but not in a strict job.

| MB on the wire, on 12 nodes of two threads | Every writer gets diffs | Notices | And the news backs off |
|---|---|---|---|
| `migrate --frequencies 480 --work 20 --progress 0 --stack 0`, whose images are 88 | 1,257 | 1,765 | 302 |
| `--stack 2`, 35 | 457 | 702 | 93 |
| `trips/rows.c` on 8 nodes, 13 | | 112 to 135 | 16 to 17 |

## Each by itself

Round trips are from `lockclock_hops` ([2751](2751-counting-round-trips.md)).

| | Before, on 4 nodes; 16 | After |
|---|---|---|
| A region with two `dynamic` chunks a thread | 13; 18 | 4; 4 |
| A region with four first `malloc`s a thread | 13; 37 | 1; 1 |
| With one first `malloc` and a store | 4 to 10; 4 to 16 | 2 to 3 |
| With 1,000 later `malloc`s and `free`s | 5; 4 | 1 |
| `migrate --frequencies 128 --work 1000 --ramp 1 --progress 0`, on 8 nodes | 2,521 MB | 282 MB |

A posted update's bound of 5 s was the last unasked publication, and now grows alike. On a machine so loaded that `migrate --frequencies 480 --work 400` took 110 s, that cut it from 2,844 to 1,083 MB, of which about 800 are the one publication that is left.

## What is left

A block of over 256 MB still takes the lock, since a forked child must find its size, and can ask nobody. So does a block that another thread has used.
