# Results that lie among each other

## The problem

`migrate`, shotwem, PyGRT and ttcr give each thread a trace or a word on every page of one array. On 16 real machines `migrate --frequencies 1024` took 36.9 s for 8.5 s of computing, and sent 6 GB for an array of 236 MB.

The limit is one crossing to a home, which all links share, and one to `main`: 236 MB at 200 MB/s are 1.2 s.

Counts below are of 12 emulated nodes of two workers, `--link 2ms,200M --on-failure restart`, `quick` builds, one run each. The machine's load was 50 to 110, so its seconds mean little.

## What each change gained

| `migrate --stack 2 --work 100`, an array of 38 MB | Published, MB | Fetched, MB |
|---|---|---|
| Before, `--progress 0` | 385 | 121 |
| Interleaved pages stay homed, `--progress 0` | 39 | 315 |
| And the timer spares them, and [counts do not publish](1452-sections-that-only-count.md), with progress | 37 | 47 |

1. **They stay homed.** An owned page admits its writers one by one, pausing the others, and each writer then sends its diffs to all. A node now marks the pages of a worker that stores to page after page and skips most of each, and neither claims nor borrows those.
   The mark goes if four pages in a row are filled densely, or at the block's second barrier, so stencils get their subscriptions back.
2. **The timer spares them.** A thread that only computes was shown the news every 64 ms and published every second, in case it was polling. So each node fetched all that the others had written, again and again.
   We had blamed the claims, until a trace of one worker's faults showed pages expiring in a loop that never synchronised. Marked blocks are now included only every 65 s.
3. **They are not subscribed to.** A store to a subscribed page counted as a test of its use, and was granted that one page. `migrate --frequencies 48` made 124,000 requests, and then 6,700. A mark that carries on from its neighbours, and fetching twice as many rows as are granted, came with that.
4. **An atomic store leaves them stale.** ttcr stores its iterations to an atomic after each shot. With 24 threads, 96 sources and 300 x 300 cells it did not end in 40 s before this and tokens, and took 21 s after both. The two were not measured apart.
5. **Close rows are granted with the pages between them.** shotwem reads two columns of 9,216 rows that lie two pages apart. With its image those were more mappings than a worker may have, so it shed them all and began again.
   On 8 nodes of four workers, 2,070,000 changes of protection became 15,000. On 16 real machines it had made 19 million, and took 36 s.

On 16 real machines, after the first three: `migrate` 11 s, and with `--stack 2` 8.5 s where it took 26.7.

## Wrong guesses

- **Half a page of changes means one writer.** Four threads' traces of 600 bytes are more. On real machines shotwem's image was claimed and recalled five times over.
- **Asking for all marked pages as needed is harmless.** The simulator found that a fault next to a lost page then asked for ever. A lost page now ends the block's mark.
- **Skips in one block are one worker's.** `wave --planes 256 --side 32` skips the padding between planes at two faults of a slab's first few. Workers with a slab each share a block but not its pages, and their skips added up to a mark:
  on four nodes of four workers it surrendered 100 to 3,700 pages and sent 17 to 152 MB. Each worker's skips are now weighed apart. Six runs then surrendered 1 to 64 pages and sent 16 to 19 MB.
  `migrate --traces 2048 --work 10` sent 58 to 59 MB before and 60 to 65 after with `--frequencies 32`, and 30 to 32 both times with `--stack 2 --frequencies 256` (two runs each, under `stop`).
  `solver`'s budget still varies from 28 to 46 MB at a load of 120, which is over its limit at times. Whether a wrong mark causes that is not known.

## Not built

| Option | Why not |
|---|---|
| Writers that send their diffs only to an owner, so that they cross once | The first crossing is shared among all links, and `main`'s link is the limit either way |
| Storing to fresh memory with no round trip | A marked array now costs some tens of waits in all |
| Emulating each store, so that nothing need be fetched | At 2.7 µs an access it costs more than `migrate`'s own work |

## What is left

- A real hand-over still fetches all that others have published, since loads are not observed. ttcr's pool takes a mutex between tasks, and fetched 1 GB. Every node also needs all of its grid once.
- A column of more than about 16,000 rows that lie over 10 KB apart still has too many mappings.
- PyGRT's 1,500 output files cost a round trip or two each under `restart`: with the program's end, 9.9 s of its 16.4 s on real machines. A file in a directory that the job has just made might need no record.
- A program's end halts its threads one after another, for about 15 ms each.
- An image that is added under `critical` still costs 70 ms a machine, where its transfer takes 25.

## Stencils, again

`solver`'s loops over faces and walls were marked too. It then surrendered 145 to 1,055 pages, and sent 29 to 47 MB where it sends 27, which its budget caught. Six to twelve runs each:

| Change | MB | Pages surrendered |
|---|---|---|
| No marks by columns | 28 to 31 | 52 to 115 |
| None by skips | 27 to 39 | 86 to 815 |
| None by recalls; none after a refuted one | 29 to 42 | 113 to 741 |
| **No first mark in a block of which the node owns or borrows pages** | 26 to 28 | 1 |

But a small `migrate` then asked for five times as many pages, since a node owns a block's first pages before it is sure. So the rule holds only for a block that the node has had since before a barrier.
`solver` then sends at most 28 MB in twelve runs, and `migrate` asks for 1,600 pages. Interleaving has raised that job's changes of protection from 5,000 to about 7,000, and its budgets now say so.
