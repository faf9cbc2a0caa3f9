# `main`'s node gathers while it waits

`main`'s sum of the threads' images took 0.9 to 1.3 s on 16 real machines ([1510](1510-what-a-fault-costs.md)), at 170 to 230 MB/s. That is its link's speed, so it can only begin sooner.
The link is idle for the 2 to 4 s in which the slower machines still compute.

| Option | Verdict |
|---|---|
| Writers push to `main` | Lost. A node would have to accept pages that it has not asked for |
| `main`'s node fetches at every notice | Lost. Each checkpoint or hand-over would bring the whole array |
| It fetches an owner's pages again, unprompted | Lost. They would come while they are being written, and need twins |
| **It fetches while all its workers wait at a barrier; owners only say when** | Chosen. These are ordinary fetches, so nothing new has to be safe |

Only the last was built. Interleaved pages are fetched again at each notice, and their versions keep that to the new bytes. Owned pages are gathered if `main` read them before they were last freed.
For that the heap deals discarded blocks lowest first, where it had reversed their order in each batch.

| MiB that cross while `main` sums, on 8 emulated nodes of 4 at a load of 40 to 200, once each | Before | After |
|---|---|---|
| `migrate --frequencies 128 --work 500` | 62 | 29 |
| `shotwem`, 64 frequencies | about 140, from its sizes | 1.7 |

Uneven load made the stragglers there. With equal machines there is little to gain, and nothing if `main`'s is the slowest. `gradient` showed no gain at first, since its arrays passed for the rows of a sweep, which did not count as a long read.
With that mended, `main`'s sums took about half as long on real machines, in noisy runs ([1510](1510-what-a-fault-costs.md#real-machines-again)).

The price is that an interleaved array which `main` never reads crosses to it once, as far as the wait lasts, and at most 1 GB of it.
