# The tally: going back only on proof

Going back told another program's writes by the file's time and the job's ranges ([1700](1700-whose-bytes.md)). In doubt it went on: if the file was empty, lay on FUSE, had a child beside it, or had a burst without an end.
Each of those spared a job that was alone, and each was a case of lost data with status 0. Nothing was checked once the undoing had begun.

| Option | Verdict |
|---|---|
| Drop the excuses, and log checksums of every write | Built earlier. A round of all wardens made a write of 4 KB take 1.2 to 1.6 ms where it took 0.3 to 0.4, and 2.2 to 3.7 ms with `--data` |
| Stage all writes until a checkpoint | Reads, mappings and children would need an overlay on every machine |
| **A linear checksum of each page's change, in a file beside the data** | Chosen. 1700 had rejected it for lost caches and racing threads |

A page at the checkpoint, XOR all the job's changes, is the page now, in any order. So machines need no common order, and a rival's change spoils the sum even if the job has written over it since.

**The warden writes the tally, not the worker.** It is asked before each write anyway. And old bytes need a second descriptor, whose closing would drop the program's record locks. The worker sums writes of over 32 KB itself, which spares a copy.

## What the plain sum does not cover

A model of one file found most of these. Its first version stopped 627 of 40,000 lone jobs, and the last none. One kind was left out of the model instead: appends that race at a shared offset, and are then overwritten or cut in part. A failure may stop such a job.

| | Rule | What lost |
|---|---|---|
| Calls under way | Each page of one may be in or out. Its own bytes usually tell which. Otherwise the sum must lie in the span of at most 12 independent changes | Trying all subsets: 32 threads with records in one page would explain anything |
| Races | Calls that overlap in bytes and in time are in doubt too, and so are equal changes by two machines | A margin between clocks: a counter that threads raise under a lock would then span every value, a rival's too |
| Appends and shared offsets | A displaced write is looked for where another has ended. Failing that, it is where the warden saw it by its descriptor's offset | The offset alone: with a shared one, two equal lines claim one place |
| A displaced append that a death tears, and stores to a mapping | The call's own bytes are entered, and its outcome is written over them. Appends get that only once a file is seen to be contended | Checksums of blocks leave the last 4 KB unproved. Bytes for every append would double large ones |
| Cuts | The bytes that go are read and summed like any others | Beginning the sum anew needs an order between machines, and hid a rival's bytes in the part of the page that stays |
| Lengths | Judged apart, since sums cannot see zeroes | |
| An undoing that is begun again | Each page is explained, or is the checkpoint's. So only the earliest piece is written, and the last page is padded | |
| A power cut | A page may be at any earlier call. With `--data`, entries for an older file are synced first, and others once a second. A file that the job has made passes unproved if its time is within 2 s of the last entry | A sync for every write |

**File servers.** Old bytes are read with `O_DIRECT`. A page in the client's cache may be stale, and makes the client send all of it over a neighbour's bytes. The first version read only the write's own bytes so, and the tests' client took those for a whole page.
`sync_file_range` does not reach a program that serves FUSE, so there the tally is flushed by a `close`, and an outcome is entered only after one.

**What went.** The accounts of appends with their claims ahead, the ranges of bursts, the checksums of single writes, and three checks of lengths. Bursts stay for their times, which can only add refusals, and for the locks and the fences.

## What repeats of the random tests found

- Two of 39 jobs whose threads wrote equal lines at one offset were stopped. A displaced write had read another's line as its old bytes, and was then given that place. None of 138 was, once such old bytes were not trusted.
- Two of 15 runs of the lone job stopped, because a thread could not write a mapping back after its file had been fenced. The likely cause is a checkpoint within `msync`, after the look for copies. With a second look, none of 37 did.

## Cost

Seconds under `restart` on three emulated machines, 32 cores of an EPYC and the profile `quick`: the median of three alternating runs, and their range. The programs do little but write.

| | 0.4.0 | Just before the tally | With it |
|---|---|---|---|
| Eight snapshots of 512 MB, written and removed | 4.45 (4.45 to 5.75) | 4.72 (4.19 to 6.97) | 4.73 (4.40 to 4.87) |
| 10,000 appends of 80 bytes | 2.60 (2.42 to 2.63) | 2.49 (2.43 to 2.54) | 2.35 (2.23 to 2.53) |
| 10,000 overwrites of 4 KB | 2.62 (2.61 to 2.91) | 2.67 (2.35 to 2.77) | 2.65 (2.33 to 2.92) |
| 128 overwrites of 4 MB | 0.59 (0.49 to 0.61) | 0.45 (0.45 to 0.64) | 0.83 (0.75 to 0.86) |
| 600 updates of 1 MB in an older HDF5 file | 1.31 (1.16 to 1.42) | 1.84 (1.78 to 2.03) | 2.11 (2.00 to 2.12) |
| The same with `--data` | 1.23 (1.22 to 1.37) | 1.82 (1.58 to 2.22) | 2.75 (2.17 to 2.80) |

The first column is from an earlier series, in which the tally's first version took 5.73 for the snapshots, and 2.20 for HDF5. That version searched for locks within a burst, and looked at its file three more times.
The aim was at most 10% more than 0.4.0. **Updates in place miss it.** Reading the old bytes costs about 0.6 ms for each MB, and with `--data` each write to an older file waits for a sync.
Remembering the sums that a machine has last written would spare the reading. But a rival's change between two of the job's would then be noticed only by its time. That was not built.
