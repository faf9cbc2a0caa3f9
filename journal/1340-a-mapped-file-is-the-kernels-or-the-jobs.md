# 1340. A mapped file is the kernel's, or the job's

## The problem

Each mapping of a file was a copy in a block of the heap. A SEG-Y file of 100 GB gave `ENOMEM`. Seven known bugs came of the copies: five in which one for reading missed a child's write, since something had to guess
when to read it again, and two in which mappings of one file lay in two blocks. Each earlier fix had added a budget or a special case ([891](891-margins-for-a-mapping.md), [1210](1210-following-private-mappings.md)), and three of the bugs were their regressions.

## What was chosen

- **A window for each file.** An offset has one address, so overlapping mappings are the same memory, and `mremap` grows in place. What is mapped is kept as counted runs, and only those count against `--memory`.
  [Entry 721](721-one-ending.md) had rejected this for three reasons. Addresses for growth turned out to be free, once they are not a block of the heap. And each thread that maps the file keeps a descriptor of its own.
- **A view while it is only read.** A process maps the whole window with one `mmap` at its first fault. The first to do so is its home.
- **One way from view to copy,** at the same addresses. The other threads read on in their views while the copy is filled and published, and are then made to fault. That serves `mprotect`, a second mapping for writing, `MAP_FIXED`, a file that a thread cannot open, and one that is about to be removed under `restart`.
- **A claim instead of a lock** while a file is read in, since a lock would carry all those bytes.
- **No bytes in a checkpoint.** The home notes the file's name and length, and its warden compares it like an open input.

## What lost

These were weighed on paper.

| Option | Why not |
|---|---|
| Views that the warden saves like libraries | It hashes all that is mapped, at each checkpoint's first sight of the file |
| Only fetching, for a thread that cannot open the file | Each thread of a node would fetch and keep its own model, where a copy crosses the network once for each node |
| Only copying, for that thread | A vast file that has been removed, or is on one machine's disk, would stop the job |
| A descriptor for each view | Programs map more files than they may have open, and closing it would drop their record locks. The home reads its own mapping by `process_vm_readv` instead |
| Turning only the written pages of a view into shared memory | The runtime's list of shared ranges is searched in order, and nothing ever leaves it |
| One address for a file's private views too | `mprotect` must be able to part them |

## Cost

Sections of the runtime's, on three posed nodes under `restart`, in single runs on a crowded machine.

| Program | 0.3.1 | Now |
|---|---|---|
| Three threads touch 1,500 small files that `main` has mapped | 5 | 9,005 |
| Three threads each map, read and unmap a file 200 times | 5,425 | 10,217 |
| SQLite with WAL and `mmap_size`, three connections (under `stop`) | 6,409, and warnings of overlaps | 5,814 |

So a thread's first touch of a view takes two sections, and many small mappings are slower than they were. A view's file must now be there after going back, where its copy was in the checkpoint.

## Wrong guesses

The module was to come out smaller. It did not: margins, the allowance, pins by name and the following of times are gone, but views, fetching and the watch are more than those were.
