# A heap without headers

## The problem

Any thread may free or resize any block, so it must learn the block's size. A header or a table in shared memory does not
tell it: a block allocated outside a lock and handed over inside one arrives without what the allocator wrote. And an
allocator's writes in shared pages would be bound to whatever lock the program holds.

## The options

- **A table of spans under a lock,** read at a worker's first `free` in each span. A message on a path that should have
  none. Not built.
- **One area of address space for each size class.** The address is the size. 92 classes of 256 GB take 23 TB, which costs
  nothing. Chosen.

Free lists are private. One shared record, the depot, deals batches that double from 4 KB to 4 MB, and takes back what a
worker has too much of, so a consumer's frees reach its producer. It is ordinary data under an ordinary lock, so failures
need no thought. The registry had a question for reserving address space, meant for the heap. It could not give any back,
was never used, and was removed.

## Reuse

A reused block must count as written in full. A block freed in a section must wait until that is saved. Both would make
a temporary string in a loop cost a call into the page logic, so a block that was handed out since the worker last
synchronised is exempt: nobody else can know of it.

Counting 60 GB as written is out of the question, so blocks over 256 MB get fresh addresses, and the nodes keep the old
bytes. Telling homes to forget a range would be better, and is not built.

## libc's own allocations

They stay private, chosen by the caller's address. In libc's own heap they would lie at the same addresses in every
worker, and a `FILE *` from another thread could land on one of this thread's. So they come from an area that only this
worker maps, and the mistake is a fault that can be explained.

## What went wrong

An unlock of the depot just before the program's `pthread_cond_signal` made the depot's lock a publishing one, with a
warning about an address that the user had never seen. The runtime's own unlocks are now `Call::UnlockOwn`.
