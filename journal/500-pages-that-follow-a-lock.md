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

- The worker finds that its section is large: 16 pages with at least 256 changed bytes each. It asks its node, and stores the bytes itself. They never cross the ring.
- The token names those pages. The next node fetches and claims them at once, and the owner lends and offers them.
- A page that already has bytes of a lock stays with the release, since an owned page has no stamps to outrank those with.
- A worker that dies while it stores leaves half a section, so its lock is never granted again. That is why this needs a job that ends with any worker and keeps no second copy.

The postponing of large releases for 16 ticks went with it.

## What went wrong on the way

- **A page that was only glimpsed was left to the release.** From then on it had bytes of a lock, for good. A story that counts the bytes sent in other ways found this, and the next.
- **The first section's claims were spoilt by its own bytes.** The node stamped those before the home had answered, so the pages went home three times before anybody could own them. The worker now waits for the claims.
- **`main` writes one row of the image between the regions.** As a habitual writer it would have kept the pages, and had a diff from every section. A claim for a section now breaks that habit.
