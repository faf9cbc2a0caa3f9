# A team's nodes meet among themselves

## The problem

A team on several nodes met at the registry: four hops, after its halos had been acknowledged. On 16 machines an empty barrier took
7.1 and 7.4 ms, which is five round trips, and a step of `wave`'s default size took 9.9 and 10.8 ms, against 6.4 and 6.2 by hand.

## Which shape

The design asked for a tree, and [entry 88](88-one-barrier.md) had guessed that one message from each node is cheapest. So before building
anything we timed the bare datagrams of each shape (`benchmarks/barrier_floor.c`). These are medians in milliseconds, on 16 machines of four
cores whose network is a tunnel in user space. The last column is a rental in which other guests stole up to a quarter of a machine's busy time.

| | Hops | Rental 1 | Rental 1 again | Rental 2 | Rental 3, six runs |
|---|---|---|---|---|---|
| round trip | 2 | 1.6 | 1.4 | 1.4 | 1.2 to 1.5 |
| tree, all under the root | 2 | 5.3 | 3.1 | 3.6 | 2.5 to 3.9 |
| tree, four to a parent | 4 | 6.2 | 4.6 | 3.9 | 5.1 to 7.7 (three runs) |
| **each tells all** | 1 | 3.8 | 2.0 | 2.3 | 2.4 to 4.5 |
| each tells three, twice | 2 | 4.2 | 2.5 | 2.3 | 2.5 to 4.3 (three runs) |
| each tells one, four times | 4 | 5.6 | 3.4 | 3.2 | 3.6 to 5.4 (three runs) |

A root takes in 15 packets and then sends 15. If each tells all, every machine does as much, but at the same time, and a hop is saved. It
also needs no word back after a halo: the borrower is the one that waits. So we built a dissemination barrier, of radix 16 at most. On crowded
hosts the flat tree is as fast or faster, since it sends an eighth of the packets. That was seen only afterwards.

With 16 nodes on each machine the first version (`f01e91e`) lost to the registry, 8.6 ms against 6.3, because every node sent its own packets.
Now one node speaks for each machine, and 192 nodes on 12 machines took 2.2 ms.

## Leaving before the others have their halos

A node that has heard of all arrivals, and has its own updates, lets its members go. Another may still lack updates, and a worker there that
is not in the team could learn by a lock that the barrier is over, and read old bytes. These ways to prevent that were weighed on paper.

| | Cost |
|---|---|
| every owner waits for its acknowledgements | three hops where there could be one |
| members are in debt, as on a seat | every lock after a barrier waits for the whole team, and the oracle would have to allow more |
| **the borrower's node wakes nobody meanwhile** | a second exchange if it has outsiders that are awake already |

A stranger needs no timeout here. The coordinator has founded the mesh, and closes it when anyone comes to that barrier by the registry.

A job that outlives its workers has no meshes. If a node passes a meeting and dies before its signals have left, the others cannot know
whether it arrived, and all waiters must hear the same. That is the blocking of two-phase commit, and only a log cures it.

## What it gave

16 machines, a thread on each core. Rental 2 ran `f01e91e` once, as it was before a rebase. Rental 3 ran `7decad1` three times, and was the crowded one.

| | Rental 2, before | Rental 2 | Rental 3 |
|---|---|---|---|
| empty barrier, ms | 7.1 | 2.2 | 3.1, 4.7, 5.2 |
| the same on 256 nodes | 6.3 | 8.6 | 7.2, 5.5, 7.4 |
| empty OpenMP region, ms | | 3.8 | 9.0, 10.6, 12.8 |
| `wave`'s step, and by hand | 9.9, 6.4 | 6.2, 6.4 | 6.8, 5.3; 12.3, 9.0; 12.0, 6.6 |
| the same with `--planes 4096 --side 256` | | 29.4, 27.0 | 30.5, 31.0; 29.4, 37.4; 32.4, 31.0 |
| `survey --team 8 --shots 8`, s | 27.6 | 16.1 | 26.2, 24.2 (35.0 before) |

In rental 3 we took turns with `e21dc70` to see whether the code had become slower. Both took 2.9 to 4.3 ms for a barrier, beside a floor of 3.3
to 4.5. For `wave`'s step the later one was slower in four pairs of five (9.4 to 10.4 ms, against 7.8 to 11.3). On one machine the two
use the same processor time and send the same bytes, so that is unexplained.

## What is left

A barrier now costs about what its datagrams do. A region is two of them, one hop each, and no fewer hops can carry an order out and its
end back. So it meets its aim of three round trips only where a bare exchange takes one and a half. Sending the order from the leader alone, and the end
only to it, would cost what the flat tree does, but needs a barrier that some members do not wait at. It was not built.

A member that needs a round closes the mesh, so a region with a reduction still goes to the registry, and took 50 to 81 ms.

While measuring we found that an OpenMP team had only one machine's cores, unless `OMP_NUM_THREADS` was set. An empty region on 16
machines in 14 µs gave it away.
