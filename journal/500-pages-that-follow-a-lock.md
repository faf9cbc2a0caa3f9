# Pages that follow a lock

## The problem

`migr` and `gradient --stack 1` have each thread add a 5 MB image under `critical`. After [203](203-large-sections.md), `migr` still took 50 to 58 s on 16 machines and 29 on one.
The limit is a transfer of the image for each machine, and the threads' own additions. On the rented machines a bare TCP connection carried 4.8 MB in 19 to 39 ms, or up to 80 when it was new.

A profile on 4 posed machines said that each section of 4.8 MB moved 14.4. A release is a diff with stamps, and adding floats leaves many top bytes as they were.
So every earlier section leaves a layer on every page, with a mask of up to 512 bytes. Those layers were merged at each holder, sent to the lock's home, written back at the barrier and fetched again.

## The options

| | Verdict |
|---|---|
| One stamp for a dense page | Unsafe, as 203 says. It would also leave the copy to the home, the write-back and the fetches |
| Sections that store straight in the image | We checked 203's reasoning. Where a worker's death ends the job, nothing has to be undone. But a neighbour's racing load could see an open section, which the memory model forbids and the oracle checks |
| A token that carries whole pages, with twins for its visit | A second way to move a page, beside loans, and a third kind of page at each node |
| **Keep the private copies, and make their bytes unlocked writes at the unlock** | Chosen |

The memory model cares only that nothing is seen before the unlock begins, and that the next holder sees everything. An unlocked write that is published before the release gives both.
And unlocked writes already have a cheap path: on a page that the node owns and has not lent, they cost nothing, and an owner can already offer a page to another writer.
So the new parts are small.

- The worker finds that its section is large: 64 pages with at least 256 changed bytes each. It asks its node, and stores the bytes itself. They never cross the ring.
- The token names those pages. The next node fetches and claims them at once, and the owner lends and offers them.
- A page that already has bytes of a lock stays with the release, since an owned page has no stamps to outrank those with.
- A worker that dies while it stores leaves half a section, so its lock is never granted again. That is why this needs a job that ends with any worker and keeps no second copy.

The postponing of large releases for 16 ticks went with it.

## One visit

These are `migr` on 16 four-core machines under `restart`, from the nodes' logs of about 160 visits, in milliseconds. The builds had no link-time optimisation, and the columns are of two rentals.

| Medians | `c34675d0` | `0b11d3b7` | The limit |
|---|---|---|---|
| From the last release to the token's arrival | 2.5 | 2.1 | one hop |
| To the first block, on a connection that was used before; on a new one | 6.4; 9.8 | 4.4; 7.7 | nothing, if the pages went with the token |
| To the last block | 22 | 21 | about 20 |
| To the first thread's unlock | 4.3 | 2.3 | its additions, which take 1.5 to 3.0 natively |
| Each other thread's copies and additions | 5.7 | 4.0 | the same |
| Each thread's stores in the image | 2.6 | 1.9 | nothing |
| The whole visit, and its mean | 65, 85 | 51, 56 | about 30 |

Three changes lie between the two. The first thread copies each block as it comes, where the predictor had fetched the 5 MB after the image as well. A large run of copies keeps its memory
for the next section, behind `mprotect`. And copies are read through the image's windows. On one machine the last two took a section of 4.8 MB from 6.9 to 9.8 ms down to 4.9 to 7.3, in eight pairs of runs.

**`migr` cannot gain 2.2 times on 16 of these machines.** Its loop is transposed, so every thread touches every page from its first row to its last, and no transfer can overlap another machine's work.
Ten shots of 16 visits at the limit take 4.8 s, and the rest of the job 6.5 s. One machine takes about 19.5.

## Whole jobs

Seconds from launch to exit under `restart`, without link-time optimisation. Every run printed the native answer. Each native time is the median of the rental's 16 machines.

| | Native | On 4 | On 16 |
|---|---|---|---|
| `migr`, [before](322-real-programs.md) | 28.7 | 21.1; 25.0; 20.8 | 58.3; 57.2; 50.2 |
| at `0b11d3b7` | 19.5 | 14.1; 12.2; 10.8; 12.2 | 19.1; 18.8; 20.1, and later 16.5; 17.7 |
| at `0931b006` | 20.1 | 12.0; 14.3; 12.3; 14.1 | 28.6; 24.4; 24.5 |
| `gradient --shots 512 --stack 1`, before | 159.8 | | 64.0; 70.8; 56.7 |
| at `0b11d3b7` | 119.5 | | 23.2; 27.2; 29.9 |
| at `0931b006` | 121.5 | | 29.1; 27.3; 25.5 |

The last rental had slow links. On three of eight pairs of its machines, bare TCP needed 60 to 81 ms for the image, and a visit's transfer took 46 ms at the median.
So the aims were missed: `migr` gains 1.4 to 1.8 times on 4 and 0.7 to 1.2 on 16, and `gradient` 4.0 to 5.2.

`gradient --shots 32 --batch 16 --samples 350 --stack 1` waited for 141 to 213 round trips at `0931b006`, in two runs of each of ten seeds on idle machines. Part of that gain is the predictor's.
On a machine at a load of 40 to 60, the same count ranged from 124 to 377.

## Where a section becomes large

We first chose 16 pages. Then we had 16 threads on 4 posed machines add to tiles under mutexes, with `--run-ahead --link 2ms,200M`, on a shared machine. These are milliseconds a round, in two runs of each.

| Tiles, and floats changed in each page | As releases | Stored |
|---|---|---|
| 1 of 80 KB, all | 34; 31 | 33; 32 |
| 32 of 80 KB, 100 | 187; 181 | 333; 291 |
| 1 of 160 KB, 350 | 51; 53 | 68; 71 |
| 1 of 256 KB, all | 62; 72 | 42; 43 |
| 16 of 256 KB, all | 369; 420 | 181; 175 |
| 8 of 1 MB, 100 | 370; 430 | 212; 206 |

A token that brings its bytes takes one hop, and moving a page takes five. So the limit is now 256 KB.

## What went wrong on the way

- **A page that was only glimpsed was left to the release.** From then on it had bytes of a lock, for good. A story that counts the bytes sent in other ways found this, and the next.
- **The first section's claims were spoilt by its own bytes.** The node stamped those before the home had answered, so the pages went home three times before anybody could own them. The worker now waits for the claims.
- **`main` writes one row of the image between the regions.** As a habitual writer it would have kept the pages, and had a diff from every section. A claim for a section now breaks that habit.
- **A token named only the pages that had changed.** Each of `gradient`'s shots lights another part of the image, and every new edge cost two or three round trips. With a margin of a quarter on either side,
  the small `gradient --stack 1` spent 2.0 s in its lock at `--link 40ms`, where it had spent 3.8.
- **Pages that had left during the section were released,** and stayed homed from then on. That needed a late claim by another node, so it showed only as a test that failed once under load. The worker now waits for them.
- **One refused offer made every later visit slow.** The owner subscribed to the pages, and so counted as using them. A test program published 76 MB where it now publishes 2 to 5. A section's claim now ends the subscription.

## Not built

- **Pages that go with the token,** which would save three hops of a visit. The next node would have to accept a loan that it has not asked for.
- **A stable order of visits,** so that connections are warm. Three visits in four used a new one.
- **The same under `stop`,** where OpenMP's locks could run ahead. There a dead machine's lock is granted again before the job ends, and could show half a section.
- **A way back for a page that has had a release.** It stays homed until it is freed, so an image that small sections write too is as slow as before.
