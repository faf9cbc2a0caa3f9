# A barrier in two hops

## The problem

The imaging job took twice as long as on native threads, and [each step's barrier](32-a-small-barrier.md) had eight hops
between nodes. To see what that cost, a copy of the program read the clock around every barrier. From the later arrival
of a team to its later departure took 230 to 260 µs on average, against 31 to 33 µs for `pthread_barrier_wait`. A step
computes for about 200 µs. A run sent 1.66 million datagrams for 165,000 arrivals, and had 79,000 rounds.

## The options

**Overlap what is there.** The arrival could leave with the publication, and backups and readers could answer to the
steward. By count that leaves four hops and about as many messages, and every step still wakes every node for a round.
Not built.

**One hop.** Whoever has all the arrivals could pass at once. But its own writes would then be on one machine only, and
if it died, it would have passed a barrier that the others are told is broken. So two hops are the least: the last
arrival goes out, and word comes back that it is held.

**Circles** (`7848f89`) reach that. A team's nodes send each other their arrivals, with the writes. The neighbour that
needs a halo is also the second machine that keeps it; a team on one machine is given a witness. The pages' homes hear
only every 64 steps, and then get one version of each byte. `crates/sim/tests/golden/circle.txt` is a whole step.

## What had to be kept

**Promise 4, without a round.** A barrier must show what a stranger saved a moment before. So every node *pledges*, in the
round that charters a circle, to have it ended before its next lock call. The first design let a pledge run out after
100 ms, so that a dead machine could not hold up a lock call for longer. That covers unlocks. But an *acquire* must show
all earlier publications, which no clock can bring home. So there is no clock, and there is a price, which the earlier
entry refused to pay: if a circle's machine has just died, a node's first lock call since the charter waits until that is
noticed. A node that is using locks gives no pledge, and then there are no circles at all.

**One outcome for all waiters.** Agreement among a circle's survivors would have been a second consensus. Instead a node
passes a meeting only when *every* node has every arrival. Then any one node's word settles a meeting that was cut short,
and the registry takes the first that it gets. It hears nothing of the meetings that went well.

**Never going on with old data.** Two machines can die together that share a circle and no shard. Every node knows the
circles from its pledge, and stops the job if one has no machine left.

## Two wrong guesses

Both were put right before the first commit. The machine was shared, so these figures are rough.

The first version was no faster than the old barrier (means of 208 and 215 µs, beside 230 and 449). It kept each step's
writes under their own stamp. A float's high byte seldom changes, so each step left a few bytes of every step before it,
and a page had dozens of layers to merge and to send home. Now a complete meeting unites a page's layers. The mean fell to
174 µs, beside 341 for the old barrier in the same run.

It also took every small publication. But a page becomes exclusive by being published, so those that the wave had just
reached stayed shared for several terms: 8 shots published 446 MB instead of 253. A scripted story failed for the same
reason. Now only pages that someone else has may be brought to a meeting.

## Then the wake-ups

What was left was not work: nodes spun for 100 µs, a step takes longer, and so each barrier woke three sleeping cores.
With switches for both limits, in one run (8 shots; the barrier's mean in the second shot of each team):

| | barrier, µs | seconds |
|---|---|---|
| native threads, first and last | 31, 32 | 1.86, 1.71 |
| eight hops | 258 | 4.29 |
| circles | 127 | 3.41 |
| and the worker spins for 2 ms | 130 | 3.00 |
| and the node does, instead | 81 | 3.15 |
| both, twice | 65, 63 | 2.52, 2.54 |

Both now spin for 1 ms around a barrier, where they have cores of their own (`5c043ca`).

Other shapes, once each, with a few shots and beside other work: teams of four took 3.35 s instead of 4.98, one team of
eight 4.95 instead of 6.89, and the whole job on four cores 4.87 instead of 5.65. Nothing was measured on a slow network:
the test machine's kernel has no `netem`. The two hops are counted in the simulator.

## Is it tested?

Two random programs in five now have a team that steps, with outsiders that break in; 5,000 faulty seeds pass 74,000
barriers in circles. With programs of little else, 8,000 faulty seeds passed, and 6,000 more seeds with the limits shrunk.
Four bugs were planted:

| | first caught at seed |
|---|---|
| passing before the others have every arrival | 0 |
| a lock call that ignores the pledge | 4 |
| the registry believing each waiter by itself | 35 |
| a dead node's writes not taken home | 3,726, with faults |

The last is rare, since the survivors have those bytes in their own caches. `scripted/circles.rs` has stories for it.

## Not done

[A later note](70-silent-stores.md) found a way to do this.

A team's first shot has barriers of 140 to 155 µs. While the wave spreads, nearly every step changes a page that must
still become exclusive, which takes the ordinary barrier; and the pages ahead of the wave are compared at every step,
because zeroes stored over zeroes cannot be seen. Making those exclusive would let a page die with a worker that never
changed it.
