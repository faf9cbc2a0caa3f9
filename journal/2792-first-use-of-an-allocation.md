# 2792. The first use of an allocation

Counts are from `lockclock_hops`, on 16 emulated nodes of one thread (`tests/programs/openmp/trips/first_use.c`). They include the region's own trip or two.

| Round trips | Before | Probes, streams and the tree | With the rest |
|---|---|---|---|
| `main` fills 16 MB | 12 | 2 | 2 |
| Each thread fills 1 MB | 10 | 7.5 | 4 |
| All read 4 MB that `main` has filled | 27 | 7.5 | 5.5 |
| Each reads its own 1 MB of that | 12 | 7.5 | 5.5 |
| `main` reads 1 MB from each | 12 | 5.5 | 5.5 to 7 |
| All fill rows of 400 bytes that lie among each other | 54 | 26 | 14 to 36 |
| MB on the wire for eight rounds of those rows, which are 33 | 567 | 165 | 126 |

The last column also has a heap that takes no lock, which is worth about one trip.

## What each rule is for

- **Probes.** The window began at 8 pages and grew by half, since a wrong guess costs bytes. For a blank page it does not, so a probe asks 257 to 4,096 pages ahead, and the home leaves out all others.
- **Streams.** The node tells an allocation's bounds from the address. A reader that has passed four pages from the start of another node's array is sent 8 MB. One that began in the middle is sent four times what it has passed,
  but nothing beyond its share of a static loop.
  `gradient` then sends 37 MB for 42 on 8 nodes of one thread, and 33 for 27 with two: its records are now fetched whole where their diffs came. A fixed window of 8 MB had sent four times as much.
- **A tree of relays.** A chain is 15 hops deep on 16 nodes. It stays for runs of over 8 MB, where a tree would halve the rate.
- **Zeroes for a page that is being filled.** Threads that write rows among each other borrowed each other's rows, to which they were not entitled.
- **No diffs for a node that writes many of another's pages.** Each writer of such rows was sent every other's diffs: 383 MB of the 567. A node that does use them subscribes at its second fault.
- **Stores to a stale copy.** Each claim voided what the other writers had fetched ahead. A worker may keep stale pages until it synchronises, so it is now granted those early, for reading, and may begin to store later.

## A field that `main` has cleared

`main` became a writer of every page, and so a subscriber. Its one `memset` then counted as proof of use, again whenever a moving front first changed another page of the block, and each proof quadrupled the block's trust.
Now it does not subscribe, and each page must pass a test by a fault of its own before it shares its block's trust. The published bytes of `cleared_field.c` fell from 124 MB to 8.8, against 5.5 where the team clears the field. With 300 steps and eight threads, a step sends 48 KiB where it sent 529, and 36 if the team clears it.

## Wrong guesses

- The first test allocated at even distances. The predictor learnt that stride, and fetched and claimed the next round's array in advance.
- With probes `main` reached the end of its slab before the others had begun, and claimed the first pages of its neighbour's. That raised the bytes of a stencil by half. Claims now go in small steps where a share may end.
- `--profile` counted 232 trips in `gradient`'s first region. Each thread waits only about 25 times there; the column has local waits too.
- Writers with stale copies became common, and the simulator then found a false race in about one seed of 300. Such a writer tells the owner what it wrote over, and on a mesh a later store can reach the owner first. A diff that has been overtaken now proves nothing.

## `solver`

Its first 20 steps on 12 nodes take about 480 trips, where later steps take 5.8 each. None of the rules above changed that. A stencil's first cell faults on nine planes, one after another, so the second such fault now fetches the starts of the others. That saves 5 to 8% of those trips.
What remains is spread thinly: each loop with other bounds has new writers admitted, at 2.5 to 3 trips, for each of three buffers.

## Not built

A fork could tell the team which memory is fresh, so that stores need no fetch at all. That knowledge ends at the first barrier, and `gradient` first touches half of its arrays after one.
Rows among each other still take many trips if threads end together: each admission of a writer pauses all the others.
