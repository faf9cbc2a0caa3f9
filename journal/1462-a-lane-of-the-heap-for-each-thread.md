# A lane of the heap for each thread

A thread's first block of each size came from the depot, under a lock whose unlock published all its writes. Batches began at 4 KB and ended anywhere, so they shared pages with other nodes' batches.
And a thread that freed `main`'s blocks used them again, on `main`'s pages.

Four threads on three nodes each free 64 of `main`'s small blocks, and allocate 600 of 60 sizes (`tests/programs/threads/memory/own_pages.c`):

| | Blocks on a page with another thread's | Sections | Faults | MB sent |
|---|---|---|---|---|
| Before | 808 of 2,400 | 409 | 2,606 | 15.7 |
| With lanes | 0 | 9 | 814 | 7.6 |

The faults and bytes of the second row have other changes to the runtime of that hour too. The three parts were not measured apart: lanes, whole pages in a batch, and setting others' blocks aside.

| Option | Verdict |
|---|---|
| Larger first batches | Lost. It is still a lock for each size, and they count against `--memory` |
| A lane for each arena, which a later thread inherits | Lost. It needs a record of how far each has been dealt, and so a lock |
| A lane for every thread | Lost. A program that makes one thread after another would never use a freed block again |
| A lane for the first threads, twice as many as the job has places | Chosen |

Lanes take an eighth of each class's addresses, so blocks of one class can come to 224 GB, where they could to 256. The depot hears of what they have dealt at the thread's next visit. So a job can exceed `--memory` by a sixteenth.

**Left.** `free` of large blocks still waits for every node to discard them, once 8 MB have gathered. That needs a discard which runs in the background.
