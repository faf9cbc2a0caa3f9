# Which mechanisms of pages and barriers stay

## The problem

Version 0.2 had some forty optimisations. Few had been timed alone, and its wrong answers lay where they met. So each was switched off by itself, in a
build of `b93ffda`. It stays if a promise needs it, or if without it a program that the README recommends is 10% slower or sends a quarter more.

All runs are of posed machines on one host of 32 cores, whose load from other work was between 25 and 130. They were taken in turn, so compare within
a column, and trust bytes more than seconds. "2 ms apart" is by `far_apart`, which `--link` has since replaced. Waits are summed over all threads.

## Seats: kept

`survey --threads 8 --shots 2 --steps 300`, with `--run-ahead`, on 2 machines 2 ms apart.

| | Seconds | Seconds at barriers |
|---|---|---|
| as it was | 1.53, 1.57, 1.62 | 0.3, 0.3, 0.3 |
| no seats | 4.64, 4.77, 5.71 | 19.6, 19.8, 23.1 |

## Deferred rounds: kept, narrowly. Delegations: removed

`survey --run-ahead`, 2 ms apart, with four shots for each machine. On 8 machines it had 40 steps and an area of 288. On 32 it had an area of 408, and
slept for 2.2 s in each shot in place of its arithmetic.

| | Seconds | Seconds at barriers | Rounds | MB |
|---|---|---|---|---|
| 8 machines, as it was | 2.8, 3.2, 13.0, 11.0, 3.1 | 7.4, 4.7, 30.4, 45.6, 8.7 | 29 to 55 | 393 to 414 |
| no round deferred | 2.6, 7.5, 12.1, 7.8, 3.4 | 21.4, 50.8, 58.8, 46.3, 26.1 | 62 to 67 | 390 to 412 |
| no delegations | 2.4, 3.6, 9.4, 5.7, 2.9 | 3.1, 12.3, 30.3, 26.2, 3.9 | 28 to 49 | 388 to 395 |
| 32 machines, as it was | 33.5, 25.0, 19.6, 32.5, 25.2 | 601, 377, 209, 651, 332 | 125 to 135 | 1,446 to 1,517 |
| no round deferred | 30.5, 29.6, 23.4, 33.3, 23.7 | 622, 594, 485, 753, 437 | 153 to 179 | 1,490 to 1,518 |
| no delegations | 31.2, 25.7, 31.3, 34.8, 26.9 | 589, 334, 612, 744, 444 | 116 to 127 | 1,471 to 1,521 |

**These times do not settle deferred rounds.** The medians are 17% apart on 32 machines, but two pairs of five go the other way. The waits at barriers are longer in all ten pairs, and
[real machines](92-deferring-a-round.md#what-was-measured) had shown gains of 1 to 19%, and [more later](113-neighbours-share-a-home.md), though beside other changes. A round takes longer the more machines
there are, and `survey` on 64 is what the README shows first. So they stay. They are the largest mechanism of doubtful worth that is left, and five pairs on 64 real machines would decide.

**Delegations** spared `survey` neither bytes nor rounds. On 32 machines four pairs of five were slower without them, by 3 to 60%, and on 8 four of five were faster, by 6 to 48%, which we take for the host's noise.
They were built for `records --layout spread` with a barrier every 100 ms, which [nearly doubled its rate](06-loans.md), and for [its recovery from a death](09-early-loans.md). Both
gains are given up, since the README sends programs of that kind to one machine. With them went doubtful pages, the checks that a round waited for, five messages and three limits.
The last commit that had them is `3a7b490`.

## Relays: kept

`model --threads 8 --megabytes 128`, with `--run-ahead`, on 8 nodes, once. The job sent 942 MB either way. Its first node sent 135 MB with relays, and 941 without, so
on a link of 200 MB/s that is 0.7 s against 4.7.

## Keepers and spares: removed

`wave --threads 4 --planes 64 --side 128 --steps 100`, with `continue`, on 4 nodes.

| | Seconds | MB |
|---|---|---|
| as it was | 0.68, 0.65, 0.85 | 286, 284, 281 |
| no keepers | 1.17, 0.95, 0.88 | 459, 461, 459 |

So they did what [they were built for](91-keepers.md). But `wave` cannot go on without a thread, and the README gives such programs `restart`. A stencil that does handle
deaths can [mark its slabs](291-marked-scratch.md), and its halos then cross once, with no keeper. The last commit that had keepers is `f8364a2`.

## Teams' priorities: kept, and not timed again

They matter only when a node's own teams compete for its cores, which a host shared with other work cannot show. [Entry 89](89-teams-take-turns.md) has them switched off alone on
real machines, in one pair: `survey` with `continue` and four threads to a core took 122 s without them and 103 with. That is short of five pairs.

## Detours: kept

They cost nothing and gain nothing until a path stalls, which [real rentals did](08-detours.md). [Entry 85](85-what-piggybacks-and-detours-pay.md) has them switched off alone, in the
simulator, and we did not repeat that. The fault tests also rely on them, to go on through a cut that is shorter than the timeout.
