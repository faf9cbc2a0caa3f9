# Batches of posted updates

## The problem

`mmc` adds to a grid of 227,000 words with `omp atomic`. It took 3 s or never ended, by chance ([1660](1660-four-more-programs.md)). A flush went word by word, which [1430](1430-posted-updates.md) had called slow.
It is far worse when two nodes flush at once: each recall doubles the streak that a token needs, until every word is served in a round trip of its own. That is eight minutes for each thread.

We guessed that checkpoints caused the flushes. They do not. There were two causes, and a `critical` or a `printf` for each shot would be a third.

- A tick that follows a slow tick finds the same registers, so a computing thread seemed to spin.
- A deposit's extent ran from the heap to `main`'s stack. So the load of a `volatile` global recalled the deposit of every thread that had finished.

## The options

| Option | Verdict |
|---|---|
| Remove only those two causes | Not enough, for the third |
| Send the updates to their homes, to be served together | Not built. It needs no token and moves half the bytes, but the asker must then learn every new value, and it works only where unlocks run ahead |
| Keep single updates, and let the token linger | Not built. A recalled deposit is applied in a section, where each update publishes |
| **Make one access of all of a block's updates** | Chosen. A grant already serves one access, so each moves the token at most once |

A batch waits only for its first page, and asks again for those that were not up to date. So it is as live as a single access.

## What each change gained

Emulated nodes, once each, at a load of 60 to 200.

| | Before | With batches, and recalls by page |
|---|---|---|
| `tests/programs/openmp/posted.c unfinished 3`, 6 threads on 3 nodes | one pass of three in 30 s | 2.8 s, with 57 tokens |
| `mmc -A 0`, 400,000 photons, 32 threads on 4 nodes, `--link 2ms,200M` | over 50 s | 8.5 s, and the native file bit for bit |

That run still spent 30% of its time in flushes after false spins. A large ledger now needs eight such signs in quick succession.
