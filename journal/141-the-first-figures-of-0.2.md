# The first figures of version 0.2

This was the account of performance before entries [113](113-neighbours-share-a-home.md), [119](119-witnesses.md) and [180](180-sections-again.md). All are of release builds, and every digest equalled the native one.
Those on 64 machines for `survey` are of `3166c7b`, as are those on one machine, and the rest are of `1e16991`. [Entry 142](142-the-figures-of-0.2.md) has the final ones.

## On a cluster

Virtual machines of four cores and 16 GB, all in one rental. They are linked by tunnels that use their own cores, and their hosts were crowded: a round trip took 3.2 to 4.8 ms while other jobs ran and 1.8 ms while none did,
and 16 shots of `survey` took one machine from 28 to 103 s. Jobs on 16 machines or fewer ran side by side, on different machines. **Rentals differ twofold, so compare only within a row.**

| Program | Mode | Machines | Runs | Aim |
|---|---|---|---|---|
| `survey`, speed-up | `--run-ahead` | 4 | 3.7; 3.7; 3.7 | |
| | | 16 | 12.0; 12.8; 14.2 | 11 |
| | | 64 | 33.4; 34.0; 37.1 | 36: **one run of three** |
| the same, four threads to a core | `continue` | 4 | 2.1; 2.3; 2.3 | |
| | | 16 | 6.5; 7.1; 7.5 | 6 |
| | | 64 | 17.5; 20.5; 21.0 | 20: **two of three** |
| the same, one thread to a core | `continue` | 16 | 4.6 | |
| with `--shuffle 1` | `--run-ahead` | 16 | 8.9 | |
| with `--passes 20` | `--run-ahead` | 16 | 3.8; 3.9; 3.9; 3.6 | 4: **missed** |
| with `--team 8` | `--run-ahead` | 16 | **under 2.3**: stopped at 300 s | |
| large `wave`, ms a step, and by hand | `stop` | 4 | 86 and 88; 88 and 86; 91 and 84 | 1.25 times |
| | | 16 | 50 and 46; 49 and 47; 46 and 45 | 1.25 times |
| | `continue` | 4 | 106; 120; 121 | 1.6 times |
| | | 16 | 77; 78; 67 | 1.6 times: **one of three** |
| default `wave`, the same | `stop` | 4 | 12.2 and 11.6; 12.0 and 12.0; 12.2 and 13.0 | 1.5 times |
| | | 16 | 14.8 and 13.1; 11.5 and 14.5; 12.8 and 11.0 | 1.5 times |
| large `wave`, 1,000 steps, seconds in all | `stop` | 16 | 63; 61; 60, and one machine 223; 234; 230 | a third |
| `model`, 8 GB, seconds in all | `stop` | 16 | 123 | |
| empty barrier, median ms | `stop` | 16 | 5.7; 5.1; 5.5 | 3 round trips: met by the busy ones, and once by the idle |
| empty OpenMP region, ms | `stop` | 16 | 11.5; 12.1; 12.5 | 3 round trips: **once by the busy ones, never by the idle** |
| `hot --ring 1M`, saved sections a second | `stop` | 16 | 2,375; longest wait 0.61 s | 2,000 |
| large `wave`, ms a step, and by hand | `stop` | 64 | 32 and 61 | |
| empty barrier, median ms, when a round trip took 1.8 | `stop` | 64 | 5.9; 6.0; 5.8, and as 256 nodes 6.6 | 5 round trips |
| starting 256 threads, ms | `stop` | 64 | 100; 79; 76 | 300 |
| spread `records` at Zipf 0.5, saved sections a second | `stop` | 64, as 256 nodes | 255,267, which is 0.63 of the floor's 406,228 | 0.7: **missed** |
| its wire bytes for each changed byte; acquire p50 and p99, ms | | | 4.68; 10 and 203 | 4.5 bytes: **missed** |
| `scatter` | `stop` | 64, as 256 nodes | 195,122, which is 0.48 of that floor | 0.5: **missed** |

**Speed-up** is the median machine's native time for 16 shots (39.6, 40.0 and 39.7 s for seeds 4, 5 and 6, with all 64 busy), times the number of machines, over the time from launch to exit for 16 shots
a machine. One machine's speed drifts too: its six jobs, with `--copies 1`, took 22 to 43 s. The median in an earlier rental was 28 s. `wave` is set against its own version by hand, which swaps halos over TCP, run just before it; the `continue` rows share the rival of the rows above. Its large size is
`--planes 4096 --side 256`. `wire_floor` made 59,000 sections a second on 16 machines and 170,000 on 64, with 16 in flight on each.

## On one machine

32 cores, with nodes on loopback. Old and new commits ran in turn. The mode is `stop`, with two copies, unless another is named.

| | Before this version (`fc1533c`) | Now | Native |
|---|---|---|---|
| `wave`, 16 threads on 4 nodes, seconds | 5.91; 5.71; 5.22 | 0.89; 1.02; 0.86 | 0.68; 0.92; 0.73 |
| `survey --shots 4 --steps 600`, the same | over 35; 33.4; 32.4 | 2.46; 2.68; 2.29 | 1.87; 2.30; 2.09 |
| `model --megabytes 512`, the same | 10.1; 7.8; 6.7 | 1.35; 1.81; 1.29 | 0.52; 0.62; 0.51 |
| `wave`, large but with 2,048 planes, ms a step | | 47.2; 48.7; 46.5 | 60.8; 68.0; 67.8 |
| `survey --shots 16` with `continue`, seconds | | 15.4; 16.0; 15.9 | 13.2; 13.2; 14.5 |
| the same with `--run-ahead` and `--passes 20` | | 20.9; 22.0; 21.0 | 14.4; 14.1; 13.6 |
| `survey --shots 2`, 4 threads on one node, one copy | | 5.82; 5.91; 4.86 | 4.82; 5.50; 5.99 |
| `records`, 64 workers on 8 nodes, thousands of saved sections a second | 126; 127; 95 | **79; 31; 117** | |
| `hot`, 500 workers, the same | 7.9; 8.5; 8.2 | **7.0; 5.6; 7.4** | |

**Saved sections are slower here than they were.** The worst of those runs came while the host was busy. In another series, against the baseline (`8071eb1`), `records` made 102, 142
and 122 thousand against 53, 72 and 78, and `hot` 6.4, 7.6 and 7.3 against 3.5, 4.2 and 4.7. The baseline has no threads, so it cannot run the other programs.
[The journal](94-what-a-section-costs.md) has the search for that loss, the comparison with Redis and Open MPI, and Splash-3, whose fmm and barnes remain far slower than native.
