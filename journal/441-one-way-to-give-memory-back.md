# One way to give memory back

## The problem

A node had two ways to give pages up. [`--cache`](54-forgetting.md) went round a queue of charged blocks. [Spilling](117-spilling.md) had two more queues, would not evict a lock's bytes, and could not sweep.
`restart` refused the first and switched the second off, because a checkpoint counted on its pages staying in the image. So `survey --area 4000` ran four machines out of memory in turn.

## What we chose

There is one queue. A block leaves it when the cache is over its limit or the machine is short, and its copies are evicted. What the node owns there is set aside, and is spilled only if the machine is still short.
Sweeps have a limit of their own without `--cache`, so a lock's bytes can always be evicted. The checkpointer reads 4 MB at a time, keeps only those blocks from eviction, and takes its copies with it when it goes.

| Question | Options | Kept |
|---|---|---|
| How does a full machine get room for a checkpoint? | the node never owns more than a third of it; the node gives way as the warden grows; the checkpoint goes elsewhere | The last, with a quarter of the machine set aside. The first would spill slabs that fit, also in a job that ends before any checkpoint. The second sends each page twice, and `main` is asleep by then and cannot let go |
| How does the overflow travel? | the saver's node borrows it; from warden to warden | The second. The first needed no new message, and worked while `main` slept. But while `main` was still filling, each loan made a twin, and the machine ran out of memory |
| When does a job that cannot fit stop? | at the allocation; when a machine is nearly full | The second. `survey` allocates 62 GB and writes 37 |

The registry did not know the size of a threads program's heap, so the first message said that 0.0 GB had been allocated. The heap now reports when it has grown by a sixteenth and by 256 MB.

## What went wrong on the way

- **A fault made room, and evicted the page that had just come for it.** The simulator hung in two of its first 30 seeds with shrunk limits. Room is now made after an answer, an acknowledgement or a look at the machine.
- **Under `continue`, Linux killed the node.** `main`'s pages are homed there, so an eviction publishes them, and they take more memory on their way than before. They now count against the spill's window before they are evicted.
  The next run stopped with the message, but had sent almost nothing: each acknowledgement freed 256 KB and let `main` fill 2 MB more. Acknowledgements now refill the window before any fault is served.
- **Then it stopped a job that fitted.** `main` filled 16 GB on 12 machines, and its first `pthread_create` made a frame for every page that was left, while it could give up none. Such a job's node now leaves
  room for twice its image, less its heap. That job then passed its check in 91 s, with about 1.5 GB free at the worst. Pausing a publication for its worker to let go would be exact, and was not built.
- **Overflow went out at 200 MB/s,** to one saver after another. With the savers taking turns it is 600. The first checkpoint's pause fell from 61 s to 17, on different rentals.
- **Every checkpoint sent the overflow again,** since `main` could still write all that it had filled. Eviction now closes cold pages. That also spares a spill its frames, and its second comparison: 245 MB/s became 350, again on another rental.
- **A wider window alone showed no gain.** The spill is held by the node's one thread, with no function above 13% of it.

A node no longer spills the blocks of a worker that has not answered since the last look, which would have sent all of a sleeping `main`'s pages home and freed none. That was found by reading.

## A tiny cache

`model --threads 2 --megabytes 128` on two nodes must fetch 65,536 pages. Version 0.2 fetched 304,179 with `--cache 1M`, since what it read ahead evicted itself. The last 16 blocks now stay, and a
fault reads ahead an eighth of the cache, or 1 MB. With `--run-ahead --link 2ms,200M`, in single runs on a shared machine, where the link needs 0.67 s:

| Read ahead | `--cache 1M` | `8M` | `64M` |
|---|---|---|---|
| a 32nd of the cache, or 256 KB | 4.9 s; 65,959 pages | 3.9 s; 65,939 | 1.1 s; 66,675 |
| an eighth, or 1 MB | 2.0 s; 66,559 | 2.0 s; 66,611 | 1.2 s; 69,235 |

## The wardens' own memory

mimalloc gives each thread huge pages, and a warden has dozens of threads that mostly sleep. Only blocks of a page's size now come from it, outside a node. While six threads read 16 GB that nobody had written, on three nodes,
all processes together had at most this many MB, with their page tables:

| | `stop` | `continue` | `restart` | A warden |
|---|---|---|---|---|
| before | 185 | 185 | 242 | 17 to 19 |
| now | 172 | 180 | 191 | 3 to 5 |
