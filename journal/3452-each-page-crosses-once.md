# Each page crosses once

## The problem

On 64 machines `survey`'s `main` fills 600 MB/s, and its link carries 470. The link lay idle for the first 30 s, until the machine was full. Then 11 GB crossed it three times: spilled during a pause, fetched back, and sent to their savers.
A warden passes pages on at 170 MB/s, one batch at a time, where spills move 450.

## What was built

| Change | What it spares |
|---|---|
| A draft leaves to the spills what its node is going to spread, and has that go first. Its homes read it in a later pass | The second crossing. After three passes without progress the warden sends the rest itself |
| From the order to pause until the workers run, a node spills only what it must | The fetching back |
| Spreading begins once `main` has filled a quarter of its machine, if the rest of the allocations that it is filling will not fit | The idle link |
| A home that is within its margin, and cannot free that much at once, tells those who spill to it | That machine. A node spills there all the same once it is half way to the level that ends the job |

| Other ways | Verdict |
|---|---|
| Foresee the overfill from the heap's total size, which the registry hears anyway | An image that is allocated and not yet touched would have a model spread that fits. So the heap tells its node of each block of over 256 MB |
| Foresee it from the first page on | A program that reserves a vast arena and uses a little would have that spread, and fetch it back. A quarter of the machine costs `survey` 7 s of its link |
| Send a draft's page to its home's warden, and have the node there take it when it is spilled | Joins two protocols for what the first change gives. Not built |
| Never spill to a short home | With `--keep-free`, or on machines that are only posed, all are short at once |

The newest 64 MB are never spilled, so each checkpoint during a fill copies those where they are, and they cross twice.

## What it showed

- **A revived `main` did not spread early,** since its new node had never heard of the allocation. On 64 machines it filled its machine, and the job lost its checkpoint. A worker now tells its new node at its first store.
- **The fill keeps to the link's pace from then on,** though nothing holds it. Probably `main`'s claims queue behind the spills. On eight posed machines with links of 800 Mbit/s, once each and under load, 2.6 GB were filled at 26 s where that had been 20, and a shot was done at 30 s where that had been 41.
- **A model of many small allocations is not foreseen.** Of 2.5 GB in blocks of 64 MB, what was drafted before the machine was full crossed twice, and the link carried 4.2 GB. Six rounds took 55 s, and their pauses under 1 s in all.

## What is left

Nothing bounds the loans that wait for an owner's link. Threads that stream from a nearly full machine can so run it out of memory, in any mode (`tests/known_bugs/limits/2_threads_that_read_the_arrays_…`).
To refuse what is asked for ahead would gain nothing, since the borrower asks again for all of it. The owner would have to put loans off by its transport's backlog, which the page logic cannot see. That was reasoned through, and not built.
