# Forgetting locks and blocks

## The problem

`--cache` bounded pages, but a node kept an entry for every lock and block that it had met. One worker in `scatter` with
`--cache 64M` left its node 176 MB above the smallest node in a run of a minute. The entries cannot simply go. What an acquire has shown must
stay readable, and the *gap* in an evicted block is the node's only record that the page's home lacks a lock's bytes. A lazy
grant of one 3.2 MB row can leave gaps in 13 blocks.

## The options

Only the last was built.

**Coarser gaps**, one range for each lock. That still grows with the locks, and each fault needs a search.

**Have pages' homes know which locks have bytes for them.** Nodes would need no gaps, but every release to a new page would
need a message to that page's home, with or without `--cache`.

**Fold, then forget.** Once a lock has folded, the page's home has its bytes, and the gap says nothing. Folding exists already.
When the entries outgrow an eighth of the cache, the node folds all its locks at once, and then drops the gaps, the empty blocks
and the idle tokens that the fold covered. Homes are told to stop listing it. The worker that set this off waits for it at its next
unlock, so it cannot outrun the sweep. A job without `--cache` pays nothing.

A forgotten token cannot count its own visits, and a late `Follow` might be taken for a new one's. So one count
serves all of a node's tokens. At first that was only with `--cache`, which saved two bytes in each request and each return.

## Results

`benchmarks/watch.py WORKLOAD --workers 1 --nodes 8 --cache 64M`, on four cores of a heavily loaded machine. Every node also
stores its share of what is written, so the figure is the worker's node less the smallest node, at its greatest, in MB.

| Run | Sections | The node, in each third of the run | The worker |
|---|---|---|---|
| `scatter`, 180 s, before | 440,756 | 190 over the whole run | 39 |
| `scatter`, 180 s, seed 21 | 255,584 | 33, 38, 32 | 29 |
| seed 22 | 242,310 | 34, 40, 40 | 28 |
| seed 23 | 241,339 | 36, 39, 40 | 29 |
| `records --locks 1000000`, 120 s, before | 238,171 | 210 over the whole run | 54 |
| `records --locks 300000`, 150 s | 249,056 | 51, 63, 63 | 29 |

With one lock and one page, the two come to 9 MB. Less that, `scatter` is within the limit, at 54 to 59 MB, and `records` is
over it, at 79 MB. Its pages have 13 stamps each. They were first charged as 4 KB like any other, and the node then reached 78 MB;
with `--cache 8M` it stayed within 12, so the excess is in the pages and not in the entries. Turning off the allocator's
huge pages and delayed purging gave 72. Each layer of stamps is now charged 512 bytes, which was not quite enough.

**The price** is that every byte is folded once: 5.9 wire bytes for each changed byte instead of 3.6. Side by side for 60 s,
the rate fell from 3,278 sections a second to 2,950, and the longest unlock rose from 15 ms to 43. In the runs above, which
were starved of processor time, it reached 0.95 s.

Half of the simulator's jobs have a cache of 2 or 16 pages, and so sweep all the time: 10,000 faulty seeds forget about 98,000
blocks and 390,000 locks. Forgetting a gap or a token too soon are planted bugs, which seeds 263 and 327 caught.

## What is left

A job that outlives its workers must know [who could still write an old copy](51-old-copies.md), so it keeps a word for each
block that a worker has used since its last barrier.
