# What waits for the disk

**Copies sync side by side.** The plain way to make a chain durable is for each copy to sync before it passes a change
on, which costs one sync after another. Here the change goes on at once, and a second, tiny message follows each
batch to say how far the log is on disk. The plain way was not built. The price of this one is that after a power cut
the *last* copy may be ahead of the first, so resuming takes whichever is further.

A node has one log for all its shards and one write under way. What arrives meanwhile is the next batch, so there is
no timer to tune.

`bench records --nodes 4`, sections a second, five 3-second runs of each, in turn. All four nodes shared one ext4
disk, and the machine's 32 cores had a load of about 120 from other work, so only the ratios mean anything.

| Workers | Without `--data` | With | Ratio of medians |
|---|---|---|---|
| 8 | 7,425, 6,775, 7,661, 6,732, 9,766 | 2,002, 1,545, 3,195, 3,863, 5,655 | 0.43 |
| 64 | 40,054, 22,550, 25,783, 60,945, 57,988 | 21,845, 5,800, 7,066, 33,802, 34,278 | 0.55 |
| 512 | 31,742, 26,508, 28,103, 59,546, 42,520 | 18,157, 19,163, 28,429, 57,068, 29,988 | 0.90 |

Two earlier pairs with 512 workers, at a load of 195, gave 0.69 and 0.26. Without `--data`, the commit that added it
(0e004db) and the one before gave medians of 25,063 and 23,235 with 64 workers, in ranges that overlap almost wholly.

**Barriers do not wait.** At first every change did, and the imaging job, which passes a barrier at each time step,
took 20.3 and 29.9 s with `--data` against 7.5 and 8.5 without (8 ranks, 12 shots of 320 by 128). It was syncing
arrivals at barriers and the edges of wavefields, none of which a resumed job keeps. Now such a change only keeps its
place in the log, and is confirmed as soon as all before it is synced: 8.15 and 8.16 s, against 7.1 and 7.7.

That is also why a program says in advance which regions are scratch. The other idea was a call that clears a region
after a resume. It would have had to reach every cache, and would have told nobody what need not be saved.
