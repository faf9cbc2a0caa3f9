# One barrier

## The problem

The first design had a barrier at the registry, and then lulls, circles, charters, pledges and rulings to avoid it, and early,
silent and standing halos to hide it. A circle had a limit on its size, and any outsider's lock sent its team back to the registry.

## The design

A team that is all on one node meets on a *seat*, a futex word in the image, and sends nothing. Its members are then *in debt*:
they have the node publish for the team before they synchronise in any other way. Every other team meets at the registry. Each
node sends its members' arrivals as one message, and a round of write-backs is run only if a member has used a lock or a join.

The barrier's own special cases were 840 lines in eight files, and those of halos 579 in five. All went in `227d955`.
That commit took 4,680 lines out of `protocol` and put 4,632 in, so the crate has fewer cases but is no shorter.

## Options

- **Recall a seat when a stranger comes to the barrier.** That needs the registry to know of seats. Instead a waiter goes to the
  registry after 200 ms, and a team whose seat has proved wrong must meet four times longer before it gets another.
- **A tree between the nodes.** Not built. Each level costs a hop, and with round trips of 1 to 3 ms one message from each node is
  cheaper up to the sizes that we could rent. An empty barrier is four hops: in, to the registry's backup, back, and out.
- **Arrive while the halos travel** (`ebe2595`). An arrival used to wait for its borrowers' acknowledgements. Now it goes at once, and the
  coordinator holds the answers until the node says that they have come. On `wave`'s default size a step had been 3.3 times
  its version by hand in the one run that was timed, and was then 1.7 and 1.8 times. Those were two rentals, each with its own rival.
- **Sleep at a seat at once, as glibc does.** `survey --run-ahead` with 64 shots on 16 machines took 22.3 s, against 20.6 s with a
  millisecond of yielding first. One run each.

## What failed

A stepping team refetched its page of globals a few times a second, because another team had taken a lock that lies there. We
made stale pages wait until some member had synchronised with the outside. The faults went, and the simulator failed at seed 366:
once the other workers have ended or wait in a join, the team is *all* workers, and promise 4 holds to the letter. The node cannot know
when that is, so the change was dropped before it was committed.

## A node that spins stalls a team

With four workers on four cores, the node took turns with them for a millisecond after each packet, and a team waits for its
slowest. It now sleeps at once while its workers compute on every core (`f2b6a9a`). Three runs of the same 64 shots took 19.8, 25.7
and 22.9 s before; the one after, which also had the failed change, took 20.6 s. That is within the noise of those machines, and the
reason for keeping it is the profile, in which the node's yields had been a twentieth of the machine.

## What is left

A step of a small grid is the halo's crossing and then three hops: the acknowledgement, the word to the coordinator, and its
answer. The version by hand waits only for its two neighbours. To match it, a team's nodes would have to meet among themselves, and
owe the rest of the job a round, as a seat's members owe it a publication.
