# A shared mapping and its file

## The problem

A shared mapping is a copy of its file in the shared heap. All of it was written back, by name, if it had been writable when
it was made. So four threads that each mapped one file and filled a slice erased each other's slices, as a mapping erased a
`pwrite`. After `rename` or `mprotect` nothing was written at all. And a mapping that was unmapped in halves was never freed.

## What was chosen

- **A twin,** as for pages: only bytes that differ from it are written back. It doubles the cost of a shared mapping whose
  descriptor could write. Comparing with the file would need no twin, but cannot tell our store from another's write.
- **The bytes go through a real mapping.** An array of small integers changes one byte in four, which would be one
  `pwrite` each.
- **A lock for each mapping, and a publication before it.** Without them a thread could see the twin that another had just
  brought up to date, beside contents that were still old, and write the old bytes back as if it had stored them. The first form also published
  within a section, and so saved half of one whose thread then died. A job that outlives its workers now does without.
- **The file is found by a kept descriptor,** by that descriptor's name in `/proc`, or by its path, and must then have the
  same inode and handle. If none leads to it the job stops. Device and inode were the first idea, but the device differs
  between the clients of a file server, and cloned machines give equal inodes to different files.
- **`read` and `write` look for mappings of their file.** Linux keeps the two coherent without `msync`, and programs rely
  on it. It costs each of those calls an `fstat`.

Two mappings of one file that exist at the same time still do not see each other's stores. Giving both the same memory would
mend that, but needs a count for each page, and the file to be read in under a lock. It is not built.

## A twin that was newer after all

The independent check later found a byte missing from the file just after its `msync`. Workers of one node share their pages, so a neighbour could see the byte early,
write it back, and bring the twin up to date. The byte's own thread then found nothing changed, and skipped its publication. A thread on another node still had the old byte, took
it for a store, and undid the first. Now every write-back publishes first: 21 of 24 runs of the reproducer failed before, and none of 24 after. The argument above dated from
when each worker had pages of its own, and no test synced one page from several threads of one node.

## Why the tests missed it

`mappings.c` had one mapping for each file, wrote every byte of it, and touched the file in no other way. Writing back
everything and writing back the changes are the same in just that case. It unmapped only whole mappings, and only once.
