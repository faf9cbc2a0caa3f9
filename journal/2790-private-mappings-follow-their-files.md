# 2790. A private mapping follows its file until the first store

On Linux a page of a private mapping shows later changes to its file until it is stored to. Ours was a copy that was read once ([2660](2660-a-mapping-skips-work-only-on-proof.md)), so a program found an old byte, with status 0.
The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| Stop when the file changes under such a mapping | Lost. A program that loads a file in that way, and later saves over it, is ordinary |
| Let a page follow while it has its first checksum | Lost. A program that stores the value which is there, to take a snapshot, works today and would be wrong |
| Begin as a view, and copy at the first store | Lost. It is exact only until then |
| Checksums, and a mark that each page's first store leaves by its fault | Chosen |

Such a mapping is now a window like any other, so `MADV_DONTNEED` and `mremap` work for it too, and the blocks of the heap know no files.
Windows of this kind lie in two fixed areas. A worker can thus tell from an address alone that it must not open a page ahead, and `mmap` need ask no thread.

**The cost** is a fault for each page's first store, as natively, and catching up after news, as for any copy. `MAP_FIXED` puts a mapping outside those areas, so there a doubtful page stops the job.

## A file without a name

Its mapping got no write-back at a sign, although another program may have opened it before it was removed. It now counts as scratch only if it never had a name, or the kernel grants a lease for writing, which proves that there is one opening.
A search of `/proc` lost: it misses other users and containers, and takes milliseconds. An opening that the job has inherited is no proof, and `linkat` ends it.
