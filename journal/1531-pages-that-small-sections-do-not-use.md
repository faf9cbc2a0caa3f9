# Pages that small sections do not use

## Scattered writes

`scatter` sent 7.3 packets a section. Five were the chain's, and two fetch a page that is nearly always new to the node. A token also predicts that the next section writes where the last did, and its node fetched that page too.
A node now stops that while most of its last sixteen predictions were wrong.

| `crates/sim/tests/packets/`, packets a section | 64 nodes, 300,000 a second | 16 nodes, 40,000 a second |
|---|---|---|
| before | 7.3 | |
| with [witnesses](1530-the-pattern-of-a-saved-section.md) | 4.9 | 5.4 |
| and no wrong predictions | | 4.4 |

The floor is four, and the witness's share. Going below it needs the lock's home to keep the pages too. On 64 nodes the witness raised a section's bytes from 1,690 to 2,070, and the busiest locks cannot keep up either way, since each section holds its lock for a fetch.

## Packed records under `release`

`threads_records 16 20000 0 15` on 16 nodes, with `--run-ahead`, fetched 3.7 pages a section. A worker soon has most of a small table, so a fault beside such pages looked like a sweep.
Now the first fault after a small section reads ahead over no page that [many locks write](1401-pages-that-many-locks-share.md). These are single runs on a loaded machine.

| Left out of the read-ahead | Sections | Bytes a section | Packets | Pages fetched |
|---|---|---|---|---|
| nothing | 28,000 | 4,803 | 13.5 | 3.7 |
| pages that are known to be contested | 30,000 | 3,961 | 11.9 | 2.6 |
| and all of a block, once a quarter are | 49,000 | 3,947 | 10.9 | 2.2 |

**The aim of 2 KB is still missed.** 2,170 of those bytes are fetches, mostly of the other eleven records on the section's own page. Only byte masks in tags, with each access emulated, can spare those. A section here makes dozens of accesses,
each of which would be a signal. That was not built.
