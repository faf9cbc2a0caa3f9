# A plain mutex passes on unlocked writes

## The problem

Filling a buffer and then handing it over under a mutex is as common as C gets, and under `auto` it gave stale data with no word. scikit-learn's KMeans
put points in the wrong clusters. `release` cures it, but writes back every other lock at each unlock, and `survey` takes over twice as long.

## Options

| | |
|---|---|
| The lock carries the unlocked bytes | Its later holders would see them, but not those who hear from one of them under another mutex. And a token would carry a whole slab |
| Publish before the acquire | The worker would wait for the publication, and then for the token |
| Publish at the unlock | The lock would be held meanwhile |
| **Begin at the acquire, and have only the release wait** | Kept. The publication travels while the token does |

It is an ordinary publication that writes no lock back, and the acquire's own request begins it. So it needs no message between nodes of its own, and none
between worker and node. If no page that the worker has written is shared, it is over at once. The runtime's own unlocks do not wait for it.

A biased acquire does not reach the node, so its release says where the worker has written. We first thought of revoking the bias whenever a page is lent.
But a store could fall between the loan and the revoking.

**A wrong guess.** We took a private buffer to be free from the start. But a lock that followed its first store at once had that store stamped, which spoilt the
claim that was on its way. The same befell each later claim, so every section published the page. An acquire now waits for such a claim, once.

## What it costs

Five runs each, in turn, on a shared machine at a load of 110 to 130 on 32 cores, without link-time optimisation. Neither program has a condition variable, so `entry` is what `auto` was.

| | `entry` | `auto` |
|---|---|---|
| `survey --passes 10 --run-ahead`, 2 nodes 2 ms apart: seconds | 7.8; 11.6; 13.6; 10.2; 7.9 | 7.8; 10.7; 15.8; 9.3; 8.0 |
| its median MB sent; µs of processor time for each section | 82.0; 50 | 82.2; 55 |
| `survey --run-ahead`, 4 nodes of 4 threads 20 ms apart, at `246657e`: seconds | 5.9; 6.1; 5.6; 6.0; 5.2 | 6.2; 5.9; 6.8; 5.6; 5.9 |
| a small `survey`, `stop`, 4 nodes of 2 threads 10 ms apart, the same: seconds | 10.6; 10.7; 12.5; 10.3; 10.5 | 10.9; 10.4; 11.5; 11.0; 12.4 |
| spread `records`, `stop`, 8 nodes 10 ms apart: sections a second | 1,181; 1,182; 1,178; 1,136; 1,187 | 1,197; 1,216; 1,151; 1,161; 1,191 |

KMeans of 32,000 points on four nodes now gives the native labels. The oracle asks for more than later holders: the writes must follow any chain of locks.

**What is still not passed on** is what was written under another lock. That includes the bytes of a word which an unlocked store left as they were.

## Serial sections are gone

`auto` guessed that a signal under three mutexes meant GNU `sort`, and then let one thread at a time hold mutexes ([entry 160](160-serial-sections.md)). That served one program, which has a data race
and ran 50 times slower than natively. It cost any innocent program with that pattern all overlap of its sections. `--consistency serial` went with it: it put a step into every synchronisation,
and no seismic code needs it. `c08fe6a` is the last commit that has them.
