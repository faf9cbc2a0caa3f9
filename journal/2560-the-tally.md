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
