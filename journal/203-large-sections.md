# What a large section costs

## The problem

Imaging codes have each thread add its image under `critical`. For 5 MB that took 420 ms a machine, where the bytes need 33. We profiled 16 threads on 4 posed machines that each
add 5 MB of floats, with `--run-ahead` and `--link 2ms,200M`. A section cost its worker 46 ms of processor time, and the nodes about as much.

**Our guess was wrong.** We had expected the time to go into making and merging diffs, but the worker's comparison took 3 ms. These were larger.

| Where | Cure |
|---|---|
| The loop loads from a page before it stores, so each page was mapped, and then replaced by a copy with four system calls of its own: 22 ms | A run of up to 64 pages is read, replaced and filled at once |
| The worker's heap gave its twins and diffs back to the kernel, and faulted them in again | It keeps its first 32 MB, in place of a pool of 64 twins |
| Every section was submitted to the lock's home, though the next overwrote it | Releases that run ahead gather while the token is in demand, for up to 16 ticks or barriers |
| The node kept them twice, once to pass on and once to submit | It keeps them once, and takes the batch from that |
| The token waited until its bytes were saved | It does not where unlocks run ahead, and it always leaves before the submission |
| Each node fetched the pages inside its first section, since a round had made them stale | It fetches all that the lock's last section wrote, while it waits for the token |
| A merge copied the page's values once for each layer, and missed the cache on each mask | One pass over the values, and the masks are prefetched |

Holding releases back for as long as the token was in demand hung the simulator at once. With `--cache`, a section can fault on a page that its own node has evicted, and the lock's home cannot
answer until it has those releases. Hence the limit of 16.

## Figures

Three pairs of runs in turn, on a shared machine at a load of about 115 on 32 cores, without link-time optimisation. Each figure is the median of a run's last three rounds. Natively a round takes about 10 ms.

| | Before (`bded54c`) | After |
|---|---|---|
| A round of 16 sections, seconds | 1.99; 2.27; 2.11 | 1.34; 1.36; 1.23 |
| MB of releases, in four rounds | 209; 208; 208 | 68; 72; 73 |
| A worker's processor time for a section, ms, in one profile of each | 46 | 27 |

In one run each of `gradient --shots 32 --batch 16 --samples 250 --stack 1`, `--profile` charged the lock 2.9 s before and 1.7 s after. The later build has other changes too.
So a machine still costs several times its bytes.

## Not built

**One stamp for a dense page.** Adding floats leaves many top bytes as they were, so a page gathers a layer for each section. But giving those bytes a later stamp is unsafe:
one of them may since have been freed and written under another lock, and would then come back.

**Sections that store in the image,** with one diff for a token's visit, would leave about one pass for each thread where there are now some twenty. But a neighbour's racing load, or its publication, could then show
part of an open section, which the memory model forbids. It needs either a change to that rule where unlocks run ahead, or a second shared memory for a visit's pages. That is where the rest of the time is.
