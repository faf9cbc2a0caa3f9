# What piggybacks and detours pay

[Piggybacks](68-packets-that-say-nothing.md) were credited with 2%, and [detours](08-detours.md) with single runs. Each was
removed completely, and the builds were compared. Removing piggybacks saves 97 lines, and removing detours 434, tests included.

## In the simulator

Workers take one of 2,000 locks at random and change 32 bytes. A packet takes 0.5 to 0.7 ms. *Paced* workers start a section
every 20 ms on average, and their time counts from the intended start to the end of the unlock. Ranges are over three seeds.

| Packets for each section | as it is | no piggybacks | no detours |
|---|---|---|---|
| 4 nodes, 64 workers, flat out | 6.16 to 6.23 | 6.28 to 6.30 | |
| 16 nodes, 64 workers, paced | 6.26 to 6.29 | 6.82 to 6.85 | 5.96 to 5.98 |
| the same, with 1% loss | 10.35 to 10.41 | | 10.34 to 10.40 |
| 64 nodes on 16 machines, 256 workers, flat out | 5.72 to 5.73 | 5.98 | 5.72 to 5.73 |
| the same, paced | 9.10 to 9.13 | 9.52 to 9.56 | |

Neither removal changed the rate or the waits there, since simulated packets cost no processor time.

Then one path between two of 16 machines stalls, both ways, once in every 4 s. The workers are paced.

| The stall lasts | p99, ms | without detours | longest, ms | without detours |
|---|---|---|---|---|
| no stall | 5.8 | 5.7 to 5.8 | 10 to 11 | 10 to 11 |
| 0.25 s | 5.8 | 6.8 to 47 | 54 to 60 | 257 to 261 |
| 1 s | 5.8 | 769 to 894 | 54 to 60 | 1,064 to 1,134 |
| 3 s | 5.8 to 5.9 | 2,772 to 2,917 | 54 to 60 | 3,117 to 3,122 |
| 1 s, with 64 nodes | 5.9 | 798 to 833 | 46 to 58 | 1,065 to 1,105 |

## On real processes

`bench records --locks 2000` for 4 s over loopback, built without link-time optimisation, three runs in turn. Other work kept the
machine's load between 11 and 19, of 32 cores. Processor time is the nodes' own, and includes their spinning.

| | as it is | no piggybacks | no detours |
|---|---|---|---|
| 8 nodes, paced at 3,000 a second: datagrams for each section | 4.96, 4.97, 4.96 | 5.49, 5.49, 5.47 | 4.96, 4.96, 4.96 |
| µs of processor time for each section | 467, 453, 437 | 484, 481, 481 | 458, 468, 475 |
| 4 nodes, flat out: datagrams for each section | 3.59, 3.67, 3.68 | 3.59, 3.69, 3.66 | 3.59, 3.69, 3.60 |
| µs of processor time for each section | 69, 70, 76 | 63, 79, 74 | 59, 78, 61 |
| thousands of sections a second | 59, 58, 53 | 64, 51, 55 | 68, 52, 67 |

An earlier set, at a load of 67 to 87, gave the same paced counts of datagrams. Its paced processor times overlapped (373 to 409, 376 to
423 and 376 to 407), and its flat-out rates ranged from 14 to 57 thousand, so they say nothing.

## What follows

**Detours** cost no packets under load, and 5% when paths are idle enough to be pinged. When paths stall, they turn seconds of waiting into 60 ms.
So they pay on any network like the one that they were built for, and on one that never stalls they cost little but their lines.

**Piggybacks** save 4 to 10% of the packets wherever two nodes exchange only a few in a tick, and 0 to 2% on four busy nodes.
Whether that shows in the rate can only be measured on machines whose cores are busy with the network.
