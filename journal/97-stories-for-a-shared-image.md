# Stories and planted bugs for a shared image

## The tests that the new design broke

Eighteen tests failed once a node's workers shared its image, and four scenes of the independent check. For each I asked
whether the memory model still promised what it checked. None showed a fault in the system.

| Why it failed | What replaced it |
|---|---|
| A barrier of one worker was used to publish, or to start a round. It is now passed on a seat. | a partner on another node, or a lock used just before |
| A page was to die with its worker. It now stays with the node. | the machine dies; and a new test that the page outlives a worker |
| An outsider's write was earlier than a team's barrier only by the clock. | a member hears of it through a second lock |
| Halos left before their barrier, and waiters dropped pages before their turn. Both mechanisms are gone. | a halo is sent once; a waiter has no stale page at its turn |

Two scenes went on passing, but no longer lost the page that they were about. They now kill the machine. A test that stays
green is harder to notice than one that turns red.

## A story can be blind too

My first story of an unsaved section cut the node off from the machine that also kept the lock's own page. The worker blocked
on that page before it had released anything, so the story did not reach the race. Hence `scripted/planted_bugs.rs`: each race's
story is run once more with its bug switched on, and must then fail.

## The hunt

With 400 seeds of each of the four kinds, the random programs caught nine of the twelve new bugs. The other three:

| Bug | Why not | Cure | Then caught at seed |
|---|---|---|---|
| a worker waits on its seat for ever | every barrier had a fixed team, and the oracle assumed so | a barrier whose team changes | 1 |
| an overtaken loan is kept | a page is passed on only while nobody can write it, and a grid's writers keep theirs open | pages that are filled once, and amended while they travel | 126 |
| an owner yields a changed page | its writers get a twin, so the change is published anyway. Refusing is nearly always policy, not safety | the bug is now that they get no twin | 2 |

Two bugs were added for races that had none: a release's bytes leave before it is saved, and a dead worker's debt is not paid.

The second showed that the faults came too early. Programs were let go in bursts of at most 300 calls, but a team is seated and
a page owned only after many barriers. Some episodes now wait for up to 600 calls first, and some kill a worker on its seat.

An older bug, a release that does not wait for its causes, then escaped the hunt for minutes. It needs two neighbours that pass
a lock between them while their machine falters. With a stage that does just that, seed 324 catches it.

All 43 bugs were then caught, in 2,060 s of processor time on a machine at a load of 45 to 80. That is twice what 29 bugs took.
Six of the slowest do no harm until something fails, so their hunts now leave out the runs without faults. I have not timed that.
