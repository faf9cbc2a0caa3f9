# Reading what nobody has written

## The problem

A load from a hole of a memory file fills the hole. So a program that only read a large `calloc` took its whole size on the reader's machine. Six threads that read
3 GB of it left about 1 GB in each of three images. Linux itself maps one page of zeroes for such reads.

## Options

| Option | Why not |
|---|---|
| Free the pages again once they are found to be zeroes, as a spill does | The memory is taken first, and finding the zeroes costs another pass |
| A private mapping of the image | Linux fills the hole for that too |
| Zeroes for every unwritten page | A page beside written ones is usually about to be written, and its readers on that node would each fault again |

Only the last was thought worth trying, and it was not built.

## What we chose

The node says which of the pages that it grants are *blank*, and the worker maps anonymous, read-only memory there. That is done only in a block of which the image has nothing,
so a read can still fill up to 256 KB around a written page. A blank mapping is not kept coherent by the hardware. It goes stale like any other copy, when the page is first written.

`tests/programs/threads/unwritten.c` read 16 GB on three nodes. Each node then had 38 to 42 MB, of which about 20 are there in any job, and each of six threads 7 or 8 MB of page tables. The images
had under 1 MB. That was the same under `stop`, `continue` and `restart`, where each warden has 17 to 45 MB more.

A loop that reads each fresh page and then writes it now maps it twice. `batches.c` does so with 5 GB. It took 15.6 to 18.2 s of processor before and 16.6 to 17.6 s after, in three
alternating runs on a crowded machine.
