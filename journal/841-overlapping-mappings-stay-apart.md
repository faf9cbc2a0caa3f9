# Overlapping mappings stay apart

Two shared mappings that overlap, where neither lies within a writable one, still show each other's stores only after `msync` or `munmap`. The job warns of it.
[Entry 721](721-one-ending.md) rejected one range of addresses for each file. These other ways were weighed on paper, and none was built.

- **One page at two addresses.** A byte's address is its name in every diff, stamp, image and checkpoint. An alias in one process would also escape the faults by which the first address is kept coherent.
- **Room on both sides of a partial mapping,** so that a later one can join it. The room counts twice against `--memory`, with its twin. As much as the mapping's length triples the need of a program
  that maps a large file in slices, and a fixed amount mends only small windows. Threads whose slices share a page would also come to depend on the first one's descriptor.
- **Copying the overlap at each synchronisation.** That mends nothing for one thread that stores through one mapping and loads through the other, which is the case that we have.
- **Stopping the job.** Windows that slide over a file commonly overlap in a page that only one of them stores to, and those programs are right today.
