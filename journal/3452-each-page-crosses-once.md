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
