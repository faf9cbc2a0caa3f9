# Starting threads together

## The problem

`pthread_create` published, asked the registry, and waited for both: four round trips for each thread. `pthread_join` asked
the registry too, even of a thread that had long ended. The aim was 256 threads on 64 machines within 0.3 s.

All figures are of `benchmarks/barriers.c` with 256 threads, from the first create until all have met at a barrier. The 64 machines were
posed by `benchmarks/far_apart.c`, 1.3 ms apart, on 32 cores that **other work kept overloaded**, so each figure is given with the
load average. The build was `quick`. Nothing here was measured on real machines.

## What a creator must wait for

- **Not for the registry.** The number is wanted only for a join, and a handle already means "child *n* of this worker". So the node
  gathers threads and registers them in batches (`node/agent/spawns.rs`). A batch is one numbered question, so a new epoch can neither lose
  nor repeat it. A creator that the job can outlive still waits, because its machine could take the batch with it.
- **For its publication, still.** A create promises the writes to everyone, and not only to the new thread. The simulator's oracle holds
  us to that: whoever takes a lock afterwards must see them. A publication in the background would break it, so we did not build one.
  But pages that the node owns, and that nobody has borrowed, are published without a message.

## Holding a burst back

That leaves a race. The first threads start, borrow `main`'s stack or the array of handles, and from then on a create costs a round trip again.
We compared sending each batch at once with holding all threads until the creator's next call. Five runs in turn, in ms, at loads of 47 to 96:

| | At once | Held |
|---|---|---|
| 4 workers to a node | 152, 428, 462, 822, 606 | 267, 283, 271, 312, 385 |
| 1 to a node | 505, 459, 598, 743, 809 | 219, 304, 386, 496, 266 |

Sending at once is best when `main` outruns its threads: at a load of 38 it took 105, 133 and 166 ms, and in three more runs at 41 to 58 it took 86, 216 and 461. But
it falls off a cliff when `main` is slow. Holding everything would keep a thread from starting for as long as its creator computes. So the first 16 threads of
a tick go at once, and the rest are held until the creator makes another call, slackens for a tick of 20 ms, or has made 256.

## Where it stands

| | Load | Start, ms | Joining all, ms |
|---|---|---|---|
| before, with the earlier page cache | 41 to 58 | 1,598, 1,903, 1,716 | 1,354, 1,573, 1,872 |
| now, 4 to a node | 92 | 331, 308, 382 | 50, 26, 50 |
| the same, minutes later | 60 | 607, 363, 354 | 171, 39, 19 |
| now, 1 to a node | 92 | 293, 432, 261 | 182, 41, 68 |
| `--on-failure continue`, before bursts were held | 41 to 58 | 841, 1,452, 1,726 | 8, 56, 65 |

So the aim is not shown on this machine: the 256 processes, 64 nodes and the delay line compete with all else for its cores.
Joins became cheap because the fact that a thread has left now carries its value, and every node hears it anyway.

## What is not faster

With `--on-failure continue`, the word that a create stores must be on two machines before it returns, so each still takes a few round
trips. A create with a mutex held saves the section first. We did not start processes ahead of time: on real machines a node starts only a few.
