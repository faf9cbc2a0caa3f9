# A large reduction in rounds

## The problem

A merge was posted as one section. So a thread had its image again in the section's log, whose vectors had doubled, in its own log, in its parcel, in its node's copy of that, and in what it read as an applier.
Twelve threads with images of 128 MB ran three machines of 2 GB out of memory, and each kept 270 MB afterwards.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Settle under the lock whenever the log is full | Bounded, but every thread's image then crosses one after another, with all others standing still |
| Have the appliers read the private copies where they are | The runtime is given operands, and never their addresses. The copy is gone by the barrier |
| A lock for each slice, so that threads follow each other through the image | Needs no barrier, but a log that is settled meanwhile knows nothing of those locks, and the order of the sums would change from run to run |
| Rounds at the team's own barrier | A member in the middle of a merge does not know whether its region ends next, and one that has ended waits at its pool's barrier, which may be another |
| **Rounds at a second barrier of the team** | All members merge the same array, so all come. A round is then an ordinary reduction within a region |

A round has about 2,048 pages, and always a whole number of slices for each member. Otherwise each applier would fetch another part of every parcel in each round, and its node would end with a copy of all. For 256 members a slice has 16 pages.

## A member that does not come

With `nowait`, one member may wait for what another does after its merge. So a member gives up, settles its log, and does the rest alone. The first plan was that all others then do so too, which would have made one idle thread cost a turn for every thread.
Instead it comes to the later rounds with nothing, before it passes the team's barrier. That costs one more round for each merge, which carries the last part.

It gives up after 64 s, or as long again as it had computed. A log at the team's barrier waits only 5 s in a small job, and that rule still holds here once any thread has been found polling.

## What it gives

Six threads on three emulated machines, with numbers that differ in every reduction. Old and new builds ran alternately, at a load of 50 to 80 on 32 cores, so the seconds are rough. Each is one reduction after the first.

| Image | Seconds, before | After | With links of 3 ms, before | After | `main`'s peak, before | After |
|---|---|---|---|---|---|---|
| 4 MB, which has no rounds | 0.08 to 0.16 | 0.09 to 0.23 | | | 38 MB | 39 |
| 16 MB | 0.19 to 0.33 | 0.27 to 0.29 | 0.21 to 0.35 | 0.28 to 0.36 | 117 | 73 |
| 64 MB, links of 350 MB/s | | | 2.3 to 2.9 | 3.1 | 450 | 158 |
| 128 MB | 2.0 to 2.4 | 1.4 to 1.5 | 2.3 to 2.6 | 3.5 to 3.6 | 882 | 284 |

A round takes about 8 hops. The kernel's time is halved, since no fresh memory is needed. A thread keeps 23 MB afterwards. The case's machines peak at 970 MB, of which the private copies are 512.

## What is left

A team that is not alone, such as an inner one, has its leader collect each round, and so needs a round for each member there. A `critical` that adds an image from the thread's own stack is one step, and cannot be cut.
