# 3082. What first touches wait for

## The method

A temporary log had each fault's worker, address, state and wait. The machine was loaded, so `gradient`'s arithmetic was replaced by sleeps, which differed by up to a half between threads. It ran on 16 nodes of four threads, with those sleeps and the link both five times slower than `2ms,200M`.

| Round trips that a thread waits in three batches | Mean | Worst | After: mean; worst |
|---|---|---|---|
| Reading the records backwards | 15 | 86 | 4.9; 14 |
| Writing them | 3.6 | 11 | 3.8; 14 |
| Writing and reading the snapshots, added up | 15 | 53 | 14; 43 |
| `main`'s sum of the images, which is 40 MB over its link in each batch | 254 | | 258 |

A batch computes for about 450 trips. So **these waits do not explain the 28% of real machines** ([3040](3040-first-runs-on-sixteen-machines.md)). By `perf` on 8 nodes, 18% of the job's processor time is outside the program, half of it in nodes and wardens,
and no function has a hundredth. On a machine of four cores that time is the threads'.

## The cause of the largest

A fault on a page that was still at the node, and had only been taken back from the worker, went past the predictor. A neighbour's fetches make such pages alternate with stale ones, so the sweep lost its place, and waited for each block.
The same gap gave each row a fault of its own after any publication, which [2754](2754-the-limits-of-migrate-and-gradient.md) had counted. A known sweep of many narrow rows now follows those faults too.

| Faults that reach a node | Before | After |
|---|---|---|
| `migrate --frequencies 256 --traces 2000` with a `critical` that may print, on 16 nodes of four | 345,000 | 16,000 |
| The same with `--stack 2 --frequencies 2048 --traces 500`, which has the shape of `greenfn`'s spectra | 68,000 | 9,900 |
| Two threads in turn, `rows_again.c` | 6,800 | 500 |

Rows that lie between one and two pages apart form neither a run nor a sweep, and still take a fault each: 220,000 to 280,000 for 335,000, with 16 threads.

## Counted, and not mended

**`survey`,** with 20 steps a shot, waits 60 trips in each for its model, since all teams fetch that through `main`'s link at once. Its globals share a page with the queue's counter, and cost 17 more behind those bytes.

**`solver`** on 12 nodes takes 17.6 hops in a later step, where its five regions need 10. Its first seven steps take about 600 more, since each of three buffers is fetched twice before it is subscribed to.

| Extra hops in a step | Cause |
|---|---|
| about 3 | The table of traces: the writers of each new page are admitted, with a pause of the others |
| about 3 | A halo's page that has stayed the same is not subscribed to. In one buffer another page changed for the first time at each visit, probably as the wave came |

Each is about a twentieth of a step. To subscribe to a stale page's neighbours would mend the second, but a node can ask only for pages that it lacks.
