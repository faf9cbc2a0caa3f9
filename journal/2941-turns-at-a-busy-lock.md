# Turns at a busy lock

## The problem

`bench hot --nodes 8 --on-failure continue` has 500 workers wait for one lock, and made about 14,000 sections a second. The aim was 27,400. The plan was to pass the lock from worker to worker, with no node between.

## Where the time went

Each step of every turn was timed, on a virtual machine of 32 EPYC cores that ran nothing else, with the `quick` profile. A visit of the token has 62 turns.

| µs for a turn | Median | Mean |
|---|---|---|
| The node hears of the release | 2.4 | 8.8 |
| It commits that, and posts the grant | 9.4 | 11.5 |
| The next worker sees the grant | 4.3 | 14.9 |
| It refreshes its copies, and returns from `lock` | 9.8 | 10.7 |
| The section | 1.5 | 4.1 |
| It compares, and sends the release | 8.4 | 10.1 |
| The token's hop and the first worker's waking: 370, shared by the visit | | 6.0 |

So neither the save nor `turns_per_visit` is on the path. The node's part is 20 of 66, and **a hand-over without the node would have stopped at 22,000** while the rest stayed. It would also have needed rules for deaths, deadlines and debts, so it was not built.
The means are nearly twice the medians, because woken workers land on the core of the node or of the holder: in a virtual machine a halted core does not count as idle. And the worker's code has no peak. It is cold, since each runs once in 35 ms.

## What was tried

Thousands of sections a second, in one or two runs of 1 s each. As it was, those machines made 14.4 and 17.6.

| | |
|---|---|
| 2 or 8 waiters are woken ahead, and not 4 | 15.2; 14.5 |
| The wake thread comes on duty at once; there is none | 14.1, 17.1; 15.9, 15.7 |
| Each node and its workers keep to their four cores | no change in any step |
| Waiters spin and do not yield; the node spins for 1 ms | about 4; about 2. Whoever wakes on a spinner's core waits for the spin's end |
| A woken waiter moves itself to a core of its own | 9 to 11.8. The move takes longer than the turns ahead of it |
| The node pins it before waking it, but may run anywhere itself | 11.3, 10.9 |
| The node keeps to one core, and pins nobody | 15.5 |
| Both, with 2, 3 or 4 woken ahead on three cores | 19.3, 21.5; 22.1; 21.4 |
| The same with 3, and each first rehearses a section | 27.2 |

## What was kept

1. **The node pins the next three waiters** to three cores in rotation, and keeps to a fourth. A worker offers its thread only while it sleeps, and takes its cores back before its program or a handler runs. That answers the objection of [2732](2732-a-busy-nodes-cores.md) to changing a worker's cores from outside.
   It is on only where workers outnumber the cores by far, most waits are in long lines, and at most two others run. A turn of over 1 ms ends it for 16 times as long, since a pinned waiter may be stuck behind a task that computes.
2. **A woken waiter rehearses** an acquire and a release, on a second copy of the page logic that has no pages.
3. **A node tells its successor** when eight turns are left, so that it and its first waiters are awake for the token. The hint takes as long as the token will, on any network. It cut the first turn from 340 µs to 160.
4. **A copy whose stores change nothing is kept for 255 sections** the second time, and not 32. Its fault had the whole line wait.

One build with a switch for each, in turn, three runs of 2.5 s. This machine was slower, and the last two runs were disturbed.

| | Thousands a second |
|---|---|
| none of the four | 13.4; 12.7; 11.6 |
| **all** | **26.3; 25.2; 21.8** |
| all but pinning | 16.7; 14.2; 13.6 |
| all but the rehearsal | 23.2; 21.3; 19.4 |
| all but the hint | 23.7; 22.2; 21.6 |
| all but the longer patience | 25.4; 21.4; 20.2 |

| Two runs each, disturbed | None | All |
|---|---|---|
| `hot --workers 160` | 8.6; 9.2 | 19.0; 20.7 |
| `hot --run-ahead` | 13.6; 14.7 | 17.0; 18.7 |
| `records --workers 256 --skew 0.99` | 52; 58 | 58; 58 |
| `records --workers 256 --skew 0.5` | 116; 116 | 106; 114 |

Having the node look at its lines in a tight loop, and ahead of its packets, gained nothing. None of this touches what is saved or when, and nothing grows with the line.
A node with fewer than four cores, or on a crowded machine, gets only the last two. Nothing was measured on real machines.

So the aim of 27,400 was not reached in these runs, and a build with link-time optimisation has not been timed. Where unlocks run ahead, a holder still sleeps for its unlock's answer, and its node must wake it. Keeping it awake is the next thing to try.
