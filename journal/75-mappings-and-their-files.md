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

## Three more ways to put an old byte back

A review of that cure found three. `kept_in_file.c` has each. The runs were on three posed nodes, with one and with three workers to a node.

| What happened | Runs that failed, before | After | Cure |
|---|---|---|---|
| A thread stored a byte, and then wrote another over it with `pwrite`. Before the mapping was read again, some other thread wrote the store back | 24 of 24 | 0 of 24 | A write to the file is preceded by a write-back of those bytes, as a read is |
| The write-back at exit did not publish, so a thread that still synced undid it. The status was 0 | 6 of 24 | 0 of 24 | It publishes |
| Under `continue`, a byte that was synced within a section was undone by the next thread that synced its page | 8 of 8 | 0 of 8 | Below |

The last had been a known limit, since such a section must not be saved in part. Leaving the twin as it was would keep others from writing the old byte, but
the lock's next holder could then store that old value, and find nothing to write. Keeping the mapping's lock until the section ends could deadlock. So the bytes
are listed in shared memory, and others pass over them. Their thread saves and publishes the section just before it unlocks, when it is whole, and then takes them off the list.

Those tests had looked at the file with `pread`, which first writes back, and so mended what it was to find. The new one looks through a mapping of the kernel's own.

## A mapping that its file's writer had not heard of

A write looks for mappings of its file in the list as its thread last saw it, since taking the list's lock would cost every write of every program a section. So it missed
a mapping that was newer than that, and the mapping lacked those bytes for good. Every test had mapped its files before it started the writers, or had each writer map them too.

Now a thread enrols under that lock at its first write to any file. A shared `mmap` strikes all such threads off by errand, and then compares the mapping with its file.
A thread that finds itself struck off after a write enrols again, and sees the mapping. The reproducer failed in 23 of 24 runs before, and in none of 24 after. The price is a section
for each thread that writes files, a second `fstat` for each write, and a second reading of a file that is mapped once any thread has written one.

## Why the tests missed it

`mappings.c` had one mapping for each file, wrote every byte of it, and touched the file in no other way. Writing back
everything and writing back the changes are the same in just that case. It unmapped only whole mappings, and only once.
