# A section of a gigabyte took time that grew with its square

- **Found by** a model that tested limits.
- **Showed as** 14 s of a thread's processor time for 1.2 GB, and over 94 s for 2.2 GB.
- **Cause.** The runtime's arena grew 64 KB at a time, and `dlmalloc` walks its segments at each growth.
- **Fix.** It grows by a sixteenth at least. A megabyte took 2.4 ms in a section of 128 MB and 3.2 ms in one of 1 GB, once each, on a machine with twice as many busy processes as cores.
- **Test.** `heap::tests::a_large_arena_has_few_segments` in `crates/lockclock`.
- **Cost.** Address space only.
