# One image for each node

## The problem

Every worker had its own copy of each page that it touched, and its node had another. Sixteen threads that read 1 GB used
24 GB, and two threads on one machine passed each changed byte through their node. No solver got faster on a cluster.

## The design

A node's memory is one sparse memory file, the *image*, in which each byte lies at its own address. Workers map it, and outside
sections they load and store there, so the hardware keeps a machine's threads coherent. An acquire closes the open pages, and a
section then writes private copies, so that a dead holder's writes are never seen. The node finds unlocked writes by comparing
the image with its stamped *frames*, and only on pages that some other node must hear about.

## Options

- **Write-protect the image with `userfaultfd`.** On shared memory that needs Linux 5.19, and an opened run faults page by page.
  Not built. Runs of the image are guarded by `mprotect` under both mechanisms, and `userfaultfd` serves only absent pages and copies.
  Closing or opening 256 MB of small pages took 18 ms on a loaded machine, with no fault afterwards; of huge pages, 0.01 ms.
- **A latch for each page**, so that the node could merge while no worker writes. Not built, since a store cannot be made to take
  one. The node instead stores only the bytes whose value a merge has changed, and compares snapshots.
- **A service thread in each worker**, to give pages up at once, as the first design had. It is gone. A page that is taken
  back counts as the worker's until its next request, and the node can read the image without asking anyone.

## First touches

On real machines `main` took 8.3 s to fill a 2.2 GB wavefield, 94% of it in write faults. The native program took as long.
We guessed at our own round trips, and were wrong: it was the kernel, and the hypervisor under it, getting memory.
These are milliseconds for 256 MB on one of those machines.

| | Cold, 1 thread | Cold, 4 threads | Warm, 1 thread | Warm, 4 threads |
|---|---|---|---|---|
| Anonymous pages | 230 | 188 | 101 | 44 |
| Memory file, touched | 682 | 216 | 158 | 55 |
| Memory file, `MADV_POPULATE_WRITE` | 699 | 227 | 171 | 56 |
| Memory file, `MADV_COLLAPSE` | 523 | 152 | 17 | 17 |

So when a stream of faults is 4 MB long, up to four threads of the node get the memory ahead of it, in huge pages.
`MADV_COLLAPSE` needs no privilege and works where `shmem_enabled` is `never`. Older kernels get small pages the same way.
The fill then took 2.7 s (`1d48e92`; one run before and one after, in the same rental).

## What we got wrong

- The simulator found one bug in the first 7,500 seeds: a worker that passed a barrier inside a section, and then left the
  section, was taken to have only stepped, and its next barrier had no round.
- It could not find the next, since it has no signals. A publication compared the copies, waited for its node, and then dropped the
  idle ones. A signal handler that wrote during that wait lost its write, in 15 of 32 runs of `phases.c`. Copies now go directly after
  their comparison.
- A prefetch of a lock's own page was sent for the runtime's locks, which lie on no real page. The home's check of its input refused it.
