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

With one lock and one page, the two come to 9 MB. Less that, `scatter` seemed within the limit, at 54 to 59 MB, and `records` was
over it, at 79 MB. [The next section](#where-the-memory-really-was) corrects both.

**The price** is that every byte is folded once: 5.9 wire bytes for each changed byte instead of 3.6. Side by side for 60 s,
the rate fell from 3,278 sections a second to 2,950, and the longest unlock rose from 15 ms to 43. In the runs above, which
were starved of processor time, it reached 0.95 s.

Half of the simulator's jobs have a cache of 2 or 16 pages, and so sweep all the time: 10,000 faulty seeds forget about 98,000
blocks and 390,000 locks. Forgetting a gap or a token too soon are planted bugs, which seeds 263 and 327 caught.

## Where the memory really was

**Page tables.** Resident memory leaves them out, so nobody had looked. A worker that touches one page in each 2 MB needs a table
for each, and discarding the page does not free it. They came to 118 MB in `scatter` and 78 MB in spread `records`: more than
the cache itself. Since 6.14, Linux frees a table if all its 2 MB are discarded in one call, so with `--cache` a worker does that when the last of
them goes. A block is also charged a table for each worker that has some of it.

**The heap, not the stamps.** The excess in packed `records` had been blamed on its 13 layers of stamps a page, and each was
charged 512 bytes. Counting the live allocations by size showed that guess wrong: the worker's node had only 25 MB more than the others, which is less than it
was charged. But every node's resident memory was twice its live bytes or more. A page's buffer is replaced by a wider one as records join it, so the
heap's size classes fill and empty in turn; and it grows by [huge pages](58-fresh-huge-pages.md), so that nodes with the same
29 MB of contents took from 57 to 72 MB. Now a page is charged twice what it really has on the heap, and a quarter of the cache is left spare.
With an eighth, one run of each gave 60, 63 and 53 MB, which is no slack.

The same measure with the page tables added, and less the 9 MB, in three runs of 150 s at 1b3967c. It also counts the
differences between idle nodes, and the benchmark's own tables, against the cache.

| `--cache 64M --skew 0` | Before, one run of 50 s | Now | The node | The worker | Its tables | Sections |
|---|---|---|---|---|---|---|
| `scatter` | **164** | 56, 60, 57 | 34 to 36 | 22 | 11 | 174,000 to 285,000 |
| `records --locks 300000` | **78** | 54, 56, 53 | 41 to 43 | 26 to 29 | 0.3 | 246,000 to 324,000 |
| `records --layout spread` | **127** | 47, 49, 48 | 23 to 24 | 22 | 12 | 188,000 to 348,000 |

One starved run of `scatter` under `mprotect` had the same worker and tables, and came to 64. The cache now holds fewer pages, and
frees and makes a table for most sections of `scatter`: side by side for 4 s, 10,400 and 10,900 sections a second, against 13,500 and 11,500.

## What is left

An older kernel keeps the tables. Mapping the 2 MB anew would free them there too, but the program may be running, and would read
zeroes until the new mapping is armed. That was not built.

A job that outlives its workers must know [who could still write an old copy](51-old-copies.md), so it keeps a word for each
block that a worker has used since its last barrier.
