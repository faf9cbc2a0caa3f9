# Rows by the byte, granted many at a time

**The problem.** Deepwave and `gradient` index their traces `[time][shot]`. A thread's row is 350 to 1,500 bytes, and the next is 5 to 23 pages on.
[The predictor](321-one-predictor.md) knew a fault only by its page, so it fetched three pages for each row, and granted one row at a fault.
A trace of one worker's faults showed worse. A fault out of the blue was granted four pages, which hid any stride under eight. Such an array
passed for one long row, so every node claimed every page of it, and became a writer that every other claim had to pause.

## What was chosen

- **A fault names its byte.** Three of them give the stride exactly, and a row's width is the furthest byte that has faulted. So rows can be granted ahead with no page too many: one for every four that have been passed.
- **A lone fault is granted one page,** though eight are still fetched.
- **A sweep is kept as a lattice.** A fault on any of its rows takes it up again, in either direction. The way back faults only on the pages that others have written, at uneven distances, and was never recognised before.
- **Rows of under two pages are not claimed.** Their bytes go to the pages' homes with the next publication. So nobody's copy is voided while the threads run, no writer is paused, and `main` reads each block back in one message.

A wider window for runs through fresh memory was built too, and [went again](483-shots-on-real-machines.md#what-went-again), as did the recognition of a box like the last.

## Options for narrow rows

Single runs of Deepwave's forward region, 32 shots on 8 posed machines 10 ms apart, on a crowded machine.

| | Seconds | Faults of the job | Pages compared |
|---|---|---|---|
| Before | 2.4 | 40,800 | 161,000 |
| Many rows at a fault, all claimed | 4.0 | 16,600 | 89,000 |
| **Many rows at a fault, left homed** | 1.5 | 15,500 | 11,000 |

On 16 real machines the first two batches took 2.3 and 1.2 s, then 1.2 and 1.0, left homed. Claimed they took 1.7 and 1.3, and before 2.4 and 1.5, then 2.5 and 1.7.
So there the choice was within the noise, and the counts decided it.

Leaving the first and last page of *every* row homed was tried too, with a rule that claimed them once the node had both neighbours.
Deepwave's snapshots have untouched pages between the threads' rows, so that published two pages in every 62 for nothing. It is gone.

## Wrong guesses

- **That a fault which finds no granted page before it begins a row.** On the way back it may be a row's second page. Near the first row, that put the stride out by hundreds of bytes, and the next batch
  claimed its neighbours' pages: its forward region took 1.9 s in place of 1.0. A fault at a page's very start now never moves the stride.
- **That arrays at even distances would soon outgrow their sweep.** A row's growth was measured afresh at each change of row. So in 5 runs of 16, `solver`'s four arrays stayed a sweep, and were filled a page at a time:
  29,000 faults, in place of 1,800. With few rows, growth now counts from the start, and 18 runs of 18 had under 1,900.
- **That a discard forgets a page.** It still counted as used, so the next notice made it *expired*, and a loop that comes round again is brought only what has expired.
- **That 64 arrays which are summed in one loop would be 64 runs.** Their page crossings lie at even distances too, and were taken for rows, a page at a time. That sum took 0.5 s for 17 MB, and now under 0.1.
- **That a page which is not claimed stays homed.** Its home invites a claim at the third publication, and a page with 16 writers has as many at its first barrier. Fast nodes claimed it, and the slow ones' diffs
  recalled it: 1,784 pages in two small batches of `gradient`. A node now accepts only for a page that a worker has changed again after publishing it, and 17 were recalled.
