# What has changed since the last answer

A worker compared all its private copies with the image at each synchronisation: 0.2 ms for each megabyte. A section has a copy of each page that it has written, and synchronises at ticks, at others' atomics and at each `malloc` of a used block.
So its cost grew with its square, or it never ended.

| Option | Why not, or why |
|---|---|
| Space the ticks by the copies | Mends only the timer. Interrupts cannot be put off |
| Drop the copies at each refresh | Linear, but a random access to a table would fault after each interrupt |
| Tripwires | A worker's own stores trip them, which takes a comparison of all its copies to find, and a reader scans a count for each block |
| Name the pages that any other worker may write | `main` fills the image and then sleeps in a join, with its grants. That names everything |
| **Name what the node writes, and where neighbours say that they have written** | Built |

Only the last was built, so the others have no numbers. Its argument is short: a worker on another node is shown a store only if some request has said where to look, so those requests suffice for a neighbour too.
The node's image is wrapped in one type, so no write can be forgotten. It keeps a list only for a worker that has synchronised within a section, and until its next acquire or release. With up to 64 copies a worker compares all, as before.

| Thread's processor time, once each, on a crowded machine | Before | After |
|---|---|---|
| Three passes over 256 MB | no end | 0.77 s |
| 300 passes over 16 MB, beside an atomic each 0.2 ms | no end | 0.23 s |
| A `std::map` of 300,000 entries, refilled | about 6 min, extrapolated | 1.74 s |

A request that says "anywhere" still has followers compare everything once: a thread's start or end, or a publication for a team that has met on a seat. So does a neighbour that keeps the whole image open and publishes again and again.
A tick is therefore also skipped unless the program has run since the last, which bounds the timer's share whatever its work costs.
