# Fetching while a node waits

A holder of a busy lock waited for pages, a round trip each, though its node had been idle all the while that it waited for the token. Everyone else in the queue waited as long.

Figures are single runs of 15 s by `benchmarks/section_costs.py`: 16 emulated machines, 20 ms apart. **The host had a load of 60 to 140 on 32 cores,** so trust the counts and not the rates. Waits are for pages, in a section that others wait for.

| | Rain: waits | Sections a second | Tape: waits | Sections a second |
|---|---|---|---|---|
| At the start | 1.35 | 279 | 0.40 | 86 |
| Working sets alone (`f83df56a7`) | 0.87 | 535 | 0.051 | 383 |
| With catch-ups and heavy tokens, usual pages and [the rest](3432-what-busy-locks-still-wait-for.md) (`07f6bee92`) | 0.25 | 1,110 | 0.003 | 731 |

The last row ran with a raised priority, which by itself took rain from 431 to 735 in one pair of runs.

## What is kept

`lock/working_set.rs` has the pages that a busy lock's updates name, or that its sections wait for. A node brings them up to date at an acquire, a catch-up, the token's arrival and a write notice. It keeps 128 such sets, of at most 4,096 pages in 256 blocks, so the number of locks does not matter.

| Rule | In the simulator (`scripted/working_sets.rs`), without it and with it |
|---|---|
| Fetch while waiting | 0.22 and 0.001 waits; since heavy tokens, 0.016 and 0.000 |
| Fetch again at a write notice, once for each page and visit | 0.052 and 0.023 waits, with a write-back every 60 sections |
| Put what has come into the image | 0.087 and 0.020 faults that reach the node. A worker is granted all of a block that is there at its first fault |
| Fetch beyond the end of a run that sections append to | not measured by itself |

## When to begin

A ring that sections look back into costs about as many bytes to follow as `scatter --locks 8` does, and saves as many waits. But `scatter` may send only 10% more. These rules were thought through, and only the last was built.

| Follow a lock | Why not |
|---|---|
| if the last visit waited for a page that the node had met | In `scatter` that soon happens by chance, and then for good |
| if most waits are for such pages | On 64 machines a node has met too little of a ring for half a minute |
| if an update names few pages for its sections | A write-back hides pages, so a scattered lock looks compact |
| **if the node's own sections write among the last 256 pages changed, or the set has at most 48; and one has waited** | |

A wait is trusted for 64 visits, or 8 that nobody else waits for. `scatter --locks 8`, 16 nodes, 10 ms, went from 186 and 189 sections a second to 296 and 318, for 6,887 bytes each in place of 6,296.

A whole block at a second miss was not built for written pages: copies keep a page from being bound at its first use, and the lock's updates name its pages anyway. It is the rule only for a block of which two pages are borrowed and none has a lock's bytes.

## Wrong guesses

- Fetching ahead was at first off wherever `may_look_ahead` was. A host that was three quarters full wanted room for checkpoints, and tape fell from about 750 to 127. Only a machine that *needs* memory now stops it.
- Trusting a lock's first wait for 16 visits spared not one byte of `budgets::scattered_records`. It was committed and reverted.

## What it costs

On 64 real machines `hot --ring 1M` went from 6,300 to 28,100 bytes a section, with the catch-ups, though it never reads old records. On its second lap a node must have the page that it is about to overwrite, and cannot know which that will be.
After a checkpoint each node fetches a ring again whose bytes it has had with the token: 5,300 of tape's 16,600 bytes a section there. A notice that named its lock and clock could spare that.
