# Neighbouring locks share a home, and rounds that nobody waits for

## The problem

With `--run-ahead` the main job reached 33 to 37 times one machine on 64, and with `--passes 20` under 4 on 16. A profile of one of 16 real machines
showed the node and the machine's network at 11% of the processors. That sounds little, but a team needs all four cores at once, so each interruption stops it whole.
The node sent 6,000 datagrams for a shot that takes 289 locks.

To count them by kind, we posed 32 machines 3 ms apart and replaced the job's arithmetic with sleep. That showed three causes.

## Locks were scattered over all homes

A row of 17 locks lies in 816 bytes, and had 17 homes. So a guess, a flush and a write-back each made 17 packets, and waited for the slowest of 17 machines. Locks within
one aligned kilobyte now share a shard. That alone took the posed job from 1.32 to 0.74 million datagrams.

A whole page would save a little more, but 13 of `records`' packed locks lie in one, and its most popular locks are neighbours. We did not try that.

A miss that starts near the end of a run is now taken for the next row at once, where it took two misses before.

## A team that had heard of anything waited for two rounds

[A deferred round](92-deferring-a-round.md) spared only a team that had met no other's locks, and at 64 machines nearly every team has. Tokens now say *where* the writes lie that
their holders were shown, as they already did for published ones. A team gives up those pages at its barrier and goes on. It will not touch them until it stacks again.

Only a worker that has a seat keeps such ranges. Others still say "anywhere", which costs one number, so a program without teams sends two bytes more with a token.

Since nobody waits for most rounds now, the coordinator leaves 200 ms between those that are only *foreseen*. Fewer flushes then cut a run of releases short.

**The first version gained nothing:** 219 rounds where there had been 189. The first member to finish had its whole team give up the pages at once, and its node
named them as published in every later release. So the members that were still stacking faulted, and so did their neighbours on other machines. Both now take effect
for each member at its own barrier.

A round that writes back only the ranges asked for, which entry 92 proposed, was not built. With 16 teams, three shots in five overlap another, so it would have spared the rest alone.

## Twice the pages were fetched

[The next entry](114-boxes.md) has that.

## What was measured

All three together, on 16 real machines, one run each, in turn, without link-time optimisation. An `--area` of 288 makes 16 teams overlap as 64 do at the usual size.

| `survey` | Seconds | Datagrams, thousands | Rounds | MB fetched |
|---|---|---|---|---|
| `--run-ahead`, 128 shots, area 288 | 26.1 to 22.6 | 803 to 328 | 172 to 108 | 1,216 to 773 |
| `--run-ahead --passes 20`, 32 shots | 24.5 to 18.8 | 2,645 to 819 | 420 to 150 | 1,045 to 610 |
| `--on-failure continue`, 128 shots, area 288, 256 threads | 56.0 to 54.5 | 4,521 to 3,908 | 475 to 337 | 1,929 to 1,565 |

## A wrong answer, found by rereading

A token left out the ranges of its own lock, since its bytes travel with it. But its next holder must also *pass them on*. So a write under L that a seat's barrier had
published was lost to a chain that began with L itself: the next holder of L handed over through another mutex, and the third node read the old value without a lock.
The token now carries that round, and its next holder owes the lock's pages.

The oracle knew the rule, and flagged the story at once. No random program had reached it, nor any of the planted bugs of deferred rounds, which we had left to stories. That should have
worried us. Their barriers of all workers ran a round too often. `--teams` is a new kind of seed whose teams meet only through locks. Within 4,000 seeds it catches this bug
and ten of the eleven others.
