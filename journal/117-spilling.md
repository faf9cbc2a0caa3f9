# A model too large for its first machine

## The problem

NumPy fills every array from `main`, so its node owns them all until the first step. Devito's model of 1,100³ cells takes 22 GB, and killed a machine of 16.
Three quarters of that is wavefields, which Devito clears with `memset`.

## The options

Only the last was built.

| | Why not |
|---|---|
| Have `--cache` count owned pages | The user must know the size beforehand, and it would evict slabs that fit |
| Hand pages to another node as their owner | Nobody knows yet which node will use them. It needs a new transfer with bytes, and uses up one of a page's two moves |
| Send everything home | A page that has been home is no longer claimed at its first store, and a wavefield of zeroes never changes enough to be claimed later |
| **Free zeroes in place, and send only other pages home** | |

A hole in the image reads as zeroes, so freeing one needs no message. A spill is a surrender and an eviction, which the protocol already had.
The node asks Linux what is free every 20 ms, so a job that fits is left alone, and faults wait while spilled pages are on their way.

## Figures

On 8 real machines of 16 GiB, the free memory of the first fell to 899 MB and stayed near 1 GB. The model ran, in 54 s from launch to exit for 36 steps.
Its 4.7 GiB on the wire were the velocities, each sent once. [Entry 142](142-the-figures-of-0.2.md#devito) has later runs.

An array of 20 GB with no zeroes still killed the machine. A fault that waited for room was not answered, so its worker never let go of the
pages that had been spilled, and each was then kept twice. With that mended the array took 91 s to fill and 44 s to read, and 941 MB or more stayed free.

## What the simulator found

One seed in some 50,000 read an old byte. To free zeroes, a node closes a page for a worker at any moment, where before it did so only after comparing it. A lent page
that one worker had closed was compared only once *no* worker could write it. That was a hole before, for a signal handler's store. Such pages are now listed.

## A figure that was wrong

A step of 860³ cells had been measured at 345 ms on 8 machines, and blamed on its halos. Run again, the job sent 15 MB in all. Python had been told of one machine's
cores, so the whole team was on the first machine. Tests on one machine could not see that.
