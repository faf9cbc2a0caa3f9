# Mappings have addresses of their own

**Problem.** An anonymous mapping is a block of the shared heap. Above 128 KB it came from `malloc`'s classes, so a range that was unmapped could become a block of `malloc`, and `MAP_FIXED` over the old range erased that.
A record of the blocks that had once been mappings stopped most such programs. It missed a vast block that began elsewhere, and it stopped a program that rightly mapped within its own block.

| Option | Outcome |
|---|---|
| Remember ranges, and not their starts | Not built. It ends the loss, but the false stop stays: one address has two owners, and the call does not say which it means |
| Repeat every class at its full 256 GB | It needs 16 TB, and the classes' area has 4 TB left |
| Deal all large mappings as vast blocks | Not built. Each `mmap` would take the depot's lock, and there would be room for 32,768 |
| Repeat every class at 64 GB, and halve the vast area | Chosen. 64 classes fill those 4 TB exactly |

A full class passes a mapping on to the next three, and then to the vast area, so the mappings of one size have no less room than before. That path has not been run, since it takes 64 GB of one size.

**Cost.** The vast blocks of `malloc` can come to 8 TB, where they had 16. Three sets in each worker's cache and a table in the depot are gone.
