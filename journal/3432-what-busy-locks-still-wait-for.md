# What busy locks still wait for

Once a busy lock's pages were [fetched ahead](3430-fetching-while-a-node-waits.md), traces of `habits.c` showed four other costs. Figures are single runs of 15 or 20 s on 16 emulated machines, 20 ms apart, with a raised priority on a host whose load was 120 to 230 on 32 cores.

| Cost | Change | Before | After |
|---|---|---|---|
| With 300 basins every node came back to its locks soon, so kept their tokens, and another always asked first | Keep a token only if over a quarter of such returns find nothing changed, or it has debts behind it | rain's median acquire: 31 ms | 22 ms |
| A lock that somebody waited for did not bind a page at its first use. Each write-back then voided the page of 64 mutexes everywhere | It does | 412 of 791 proposals | |
| Rain's proposals for that page differed in length, so no array was recognised | Overlapping spans are one field | 336 of 791. With the row above, 9% of releases were loose | 5% |
| Eight short turns were over before the first of their workers was back from its unlock | The token lingers for a quarter of the shortest round trip (`lock/token/lingering.rs`) | tape: 13.9 sections a move, 731 a second | 29.7, and 1,064 |

Lingering was first timed by the transport's estimate of a round trip. That stays at its first guess, 10 ms, until a packet is lost, and the simulator's token then waited five hops for workers that paused for one and a half.

## Where it stands

| Sections a second | Start | Default | `--run-ahead`, so no checkpoints | `continue` | Aim | Waits in an awaited and a quiet section |
|---|---|---|---|---|---|---|
| Rain, 300 basins | 279 | 871; 1,151 | 1,223 | 740 | 1,285 | 0.29, 1.10 |
| Rain, 6,000 basins | | 957 | | | | 0.25, 1.05 |
| Tape | 48 | 1,064; 1,253 | 1,523 | 513 | 1,210 | 0.002 |
| Mail | 127 | 956 | | | | 0.002 |
| Tiles | 293 | 421 | | | | 2.0, 3.9 |
| Stock, before its cells were bound | 93 | 182 | | 91 | 412 | 1.25, 2.7 |
| Bank, the same | 726 | 849 | | | | 1.06, 1.26 |
| Stock, with them bound | | 520 | | | 412 | 0.09, 0.88 |
| Bank, the same | | 1,551 | | | | 0.43, 0.66 |

The starts were measured without the raised priority.

## What stands in the way

- **Rain's quiet sections** meet a patch that their node has never had, 0.9 times each. Nothing names it before the fault, so such a section takes two round trips where the model has one, and half of the limit is its ceiling. "Awaited" also counts locks that two threads happen to meet at. One basin that all threads want has 0.015 waits (`tests/tests/section_waits.rs`).
- **Tiles** meets three new rows, one after another. They lie at one distance from each other, which could be learned as a straddle's is.
- **Tape** no longer waits for pages. A move takes 20 to 28 ms here, where its hop is 10 and its sections hold the lock for 2. The rest is handing over on a crowded host, and checkpoints. Under `continue` an unlock takes three hops, so a visit has its node's eight turns.
- **Stock's locks that were never taken** have no usual pages, and waited 2.4 times for stale ones until small cells were bound. What is left is mostly the binding of each cell at its first use.
