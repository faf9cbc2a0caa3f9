# A store that changes nothing

## The problem

`hot` took 60 µs a section, and held its lock for 16 of them. Each section stores the index of the newest record, which in a
ring of one never changes. Pages were predicted, and left open, by their diffs. This one has none, so it faulted every time.
Any program that sets a flag under a lock does the same.

## The choice

The token could carry the pages that its holder opened, to be opened at the next grant. That costs two system calls a
section, and was not built. Instead a page on which section after section faults to store now *stands* like one that they
change (`worker/standing.rs`), which costs two comparisons. It then shows no sign of use, so after 100 sections it must fault again.

The hold fell to 2 µs, and one run of 2 s gave 21,200 sections a second, where 16,000 to 17,000 was usual.

## Waking more waiters ahead

| waiters woken ahead | 1 | 2 | 4 | 6 |
|---|---|---|---|---|
| on an idle machine | | 21,200 | 15,800 | 11,200 |
| beside other work | 15,000 | 17,200 | | |

Four that yield gave 22,900 against 22,000, which is no gain. It stays at two.

## What is left

Timestamps in node and worker, as means over 41,000 sections:

| | µs |
|---|---|
| from the grant until the worker sees it | 13 |
| the worker's pages, its section and its diff, with cold caches | 18 |
| until the node sees the release | 9 |
| to the next grant | 3 |

A wake-up takes 60 µs, which two waiters ahead mostly hide. A worker's first section takes 180 µs, so with 500 of them the
first 0.3 s of a run hardly count.
