# Reading a box of an array

## The problem

A shot reads a box of the model and of the image: for each thread, 16 rows of 11 pages, 90 pages apart. The old read-ahead noticed three rows and asked for six more,
each as wide as what the worker had been *granted* of the last. A stream's window grows fourfold, so that was 20 or 25 pages, and the excess fed itself. A shot fetched 11.4 MB
where it needs 5.8. The spare pages also put the node in copysets that it had no use for, and notices were a quarter of all packets.

A trace on real machines also showed 22 faults of over a millisecond in each thread's stacking. A row's first page came as a glimpse, so its second looked like a new run, and spoiled the pattern.

## Options

| | |
|---|---|
| Hold back the end of each row, and see whether it is touched | Exact, but it needs faults on pages that are granted for nothing today. Not built |
| Send the fault's byte address, for an exact stride | It changes every layer for one page of slack. Not built |
| **Start narrow, widen every row when one overflows, and remember the shape** | Kept |

The next box is then recognised by its second row, and all the others are asked for together. A remembered shape loses an eighth each time, so that it can shrink.

Three arrays of one size look like three rows. A row that overflows three times is therefore taken for a stream, and left to the ordinary window.

## What was measured

On 16 real machines, `survey --run-ahead` at an area of 288 fetched 773 MB in place of 1,216, with 27,000 faults in place of 41,000. It was timed only with
[two other changes](113-neighbours-share-a-home.md#what-was-measured).
