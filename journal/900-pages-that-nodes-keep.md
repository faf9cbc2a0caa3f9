# Pages that nodes keep

## The problem

With [ordered stores](810-one-writer-at-a-time.md) as the default, [ordinary jobs looked hung](813-what-the-ordered-default-costs.md). It was no livelock. After every lock, barrier or system call a thread asked the arbiter again for each run of pages.
Every showing then took two exchanges with all machines, and in a section a write-back of three round trips too. Threads that wrote to the same pages gave up all of theirs at each conflict.

## The design

What is promised has not changed: a page has one writer at a time, and nobody sees a part of a showing. What changed is who must be asked and told. It is all in `node/agent/ordering/`.

| Before | Now |
|---|---|
| A thread ceded its pages to the arbiter | It cedes them to its node, which *keeps* them until they are recalled |
| A thread with any page was refused one that another had | It waits, and is refused only for a waiter that has more pages |
| Every machine was told of every showing | A node *reserves* the pages that none of its threads may read, and is not told of those again. It *cancels* that before one of them does |
| The end of a showing was acknowledged | It is not |
| Every store went to a copy | A page that nobody else may read is had *alone*, and is written in the image. Its first reader stands still until the writer has shown its stores |
| Pages that were only granted in case they were needed counted as read | A large showing takes them from their readers once, to see who comes back |
| Each showing in a section was written back | That is put off while no other node may read the pages |
| A page that two nodes write under different locks moved for each section | Its recall is put off for twenty round trips |
| `main` ordered its stores between OpenMP's regions | It does not, since nobody else runs then |

## What it costs now

These are single runs of a `quick` build on a machine that ran nothing else, in seconds. The jobs are those of `benchmarks/costs.sh`, and all gave the same digests. The column "before" is mostly from earlier entries.

| Job | Link | Unordered | Ordered, before | Ordered, now |
|---|---|---|---|---|
| `survey`, `restart` | `2ms,200M` | 4.5 | no result in 100 | 15 to 21 |
| `survey`, `stop` | the same | 14 | no result in 100 | 41 |
| `gradient` | the same | 1.9 | 14 | 8.9 |
| `solver` | the same | 9, in 813 | no result in 100 | 54 |
| `survey`, `restart` | none | 1.7 | | 6.6 |
| `gradient` | none | 1.7 | | 4.7 |
| `solver` | none | | | 6.4 |
| Two teams of two that meet at barriers | none | 0.6 | 45 | 5.3 |
| `zstd -T2 -19` of 3 MB | none | 2.3 | 40, under load | 2.7 |
| Two threads scatter over 400 MB each | none | 4.3 | no result | 5.7 |
| `tests/programs/unwary.c`, 50 steps | none | | 5.8 | 5.0 |
| `sort --parallel=4` of 270,000 lines | none | crashed | 70, under load | 16 |

The aim was twice the unordered time, and the benchmarks miss it: they take three to six times as long. Nearly all that is left is pages with several writers. Each of those has a page in turn, and a move between machines takes about ten
round trips. In `solver` two loops have all threads write to the same few pages in each step. Without those and the reduction, a step took 105 ms where it took 430.

A thread that is stopped by a signal now also holds up the first reader of a page that it has alone. Ranks have no page alone.

## What was not built, or was taken out

| | Why |
|---|---|
| Several writers of a page, merged by words | A diff does not know how wide a store was ([702](702-what-is-left-of-memory.md)), and to trap each store costs more than taking turns. So a section can wait for one under another lock, if they share a page |
| Taking the page from its readers before each store, as IVY does | Readers would then wait for every writer of their page, and not only other writers |
| One node's threads as one writer, storing in the image together | A copy that a neighbour has for a handler or a system call would go stale, with nothing to tell it |
| Ordered stores under `auto` | A release store gives no sign before it is misread. So it would be this cost for every program, which is just what `auto` is chosen to avoid. `LOCKCLOCK_STORES=ordered` gives both |
| Showing every atomic change to all at once, where stores are not ordered | Two readers can there see two additions in opposite orders. With it the unordered `solver` took 31 s |

The simulator still has no ordered workers. The arbiter is on `main`'s machine, so its death ends the job or sends it back. That and a new epoch are tested on real jobs, in `tests/tests/threads/kept_pages.rs`.
