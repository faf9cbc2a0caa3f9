# A second thread says that a busy node is alive

## The problem

Overload must evict nobody. Counting silence in the observer's own ticks dealt with crowded cores, so the matter looked
closed. It was not: one critical section of 256 MB, with `--on-failure continue` and no fault at all, got its own node
dropped, as did one of 1 GB. One turn of the event loop took more than a second, mostly in page faults, and heartbeats
leave only between turns.

## The options

- **Cut all long work into slices.** Right for latency, but it must be kept up in every handler for ever, and does
  nothing when the time goes in the allocator or in swapping.
- **Announce long work beforehand**, and have the voters wait longer. It must know what will be long, and a real death
  just then is noticed late.
- **Heartbeats wholly in another thread.** Leases would then be renewed for a loop that has not read its news, and the
  simulator would no longer run what the daemon runs.
- **A thread that only excuses the loop** (`node/src/pulse.rs`, 041ada4). Built. When the loop is overdue, it sends the
  voters a note that the loop left for it. That ends suspicion but renews no lease, so safety does not depend on it. It
  stops with the process, so pauses and cuts are seen as before, and it gives up after two minutes, so a loop that is
  stuck for good is still dropped.

## Measured

With a 1 s timeout, on a machine that other work kept fully busy. The last two runs were confined to 4 cores.

| Run | Commit | Result |
|---|---|---|
| one section of 256 MB; of 1 GB | before 041ada4 | its node is dropped |
| the same | 041ada4 | nobody is dropped; the sections take 7 s and 26 s |
| `bench records --nodes 16 --workers 1024 --seconds 600` | 8071eb1 | 19.1 million sections, nobody dropped |
| `bench stencil --nodes 8 --nodes-per-host 4 --workers 256 --size 4M --rate 2000 --seconds 600` | b29735a | nobody dropped, though an acquire waited up to 4.6 s |

## What is left

Busy voters grant no leases. If most of them are stuck in one turn for more than 30 s at once, the other nodes give up.
