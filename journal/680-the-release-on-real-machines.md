# The release on real machines

One rental of 64 virtual machines with four cores, for an hour, with release builds. No machine ran two jobs at once, but three groups of 16 and three of 4 ran side by side, so a row's three runs are of different machines in the same minutes.
The groups ran `29731e4e`, and all 64 together `1ec45efb`. The release has [two mends more](661-five-late-bugs.md) than the first: of how wardens agree, and of mapped files under `continue`. No job here reaches either.

[PERFORMANCE.md](../docs/reference/PERFORMANCE.md) has the table. Every run that ended gave the native answer. `survey`'s larger jobs were not run natively: they passed its own check, with the digests that 0.2 gives at 64 and 256 shots.

## Against the aims

All are under `restart`, from launch to exit. A native time is the median of 4 to 17 machines. The drivers for Deepwave and simwave are ours, and were written anew, so their inputs differ a little from [the earlier ones](322-real-programs.md).

| Program | Native, s | On 4 | Aim | On 16 | Aim |
|---|---|---|---|---|---|
| `gradient --shots 512` | 109.1 | 2.9; 3.0; 2.7 | | 5.7; 4.9; 7.0 | 7: **missed** in two |
| with `--stack 1` | 117.2 | 3.2; 3.1; 3.0 | | 4.9; 4.3; 4.8 | 5: **missed** |
| Deepwave | 10.8 | 1.5; 1.7; 1.7 | | 2.5; 2.0; 2.5 | 6: **missed** |
| with every step stored | 27.1 | 1.8; 1.9; 2.0 | | 3.6; 3.5; 3.2 | |
| `migr` | 23.4 | 1.7; 1.3; 1.6 | 2: **missed** | 1.1; 1.1; 1.0 | 2.2: **missed** |
| `solver` | 27.6 | 1.7; 1.8; 1.8 | 1.6 | 1.2; 1.0; 1.7 | 2.2: **missed** |
| a step of `--planes 1600 --side 384` | 2.07 | | | 6.1; 5.3; 6.7 | 7: **missed** |
| simwave | 33.3 | 1.7; 2.0; 2.1 | 1.6 | 1.5; 1.1; 1.6 | 3: **missed** |
| seismic-rtm | 35.9 | 0.9; 1.1; 0.9 | 1.5: **missed** | 0.5; 0.5; 0.7 | 2: **missed** |
| seismic_cpml | 83.7 | 1.6; 1.3; 1.5 | 1.4: missed in one | 1.2; 1.0; 1.2 | 2: **missed** |

| | Runs | Aim |
|---|---|---|
| `gradient --shots 2048 --batch 256` on 64, against four times 512 shots | 13.5; 16.8; 16.7 | 20: **missed** |
| A step of `wave --planes 16384 --side 128` on 64, and by hand, ms | 25.8 and 15.6; 29.5 and 16.7; 35.9 and 20.4 | 1.3 times: **missed** |
| `model --threads 16 --megabytes 4096` on 4, s | 30.0; 33.9; 31.4 | under 40 |
| `survey --shots 256` on 16, and 0.2 just after, s | 40.4 and 37.0; 41.7 and 40.9; 38.7 and 36.6 | no slower: **missed** by 2 to 9% |
| `--shots 64` under `continue`, likewise | 32.1 and 37.0; 36.5 and 36.5; 28.9 and 28.1 | no slower |
| `wave --planes 4096 --side 256` on 16, likewise | 10.1 and 13.0; 11.8 and 18.7; 11.6 and 12.2 | no slower |
| Round trips of the small `gradient`, ten seeds; with `--stack 1` | 56 to 149; 125 to 238 | 300 |
| Round trips in a step of the small `solver`, ten seeds; with one switch off; under `stop` | 4.9 to 6.1; 3.9 to 6.5; 5.1 to 5.6 | 12 |

Each count of round trips had a machine to itself, which emulated four. The profile of `gradient` on 64 machines:

| Wall | Lost | Place | Cause |
|---|---|---|---|
| 10.6 s | 6.1 s | the forward region | faults on the traces, and slower machines |
| 8.8 s | 4.6 s | the backward region | the same |
| 3.0 s | 3.0 s | `main` sums the images | 931 MiB through one link |
| 3.8 s | 3.6 s | all the rest | frees, starting and ending |

## The rental decides much of that

On 16 machines the bare barrier took 3.8 to 5.6 ms, so seismic-rtm's 6,000 cannot take under 23 s. In a rental ninety minutes before, it took 1.6 to 2.0, and a `quick` build of `752e8108` gave these, once each and with `--profile`.

| | Native, s | On 4 | On 16 |
|---|---|---|---|
| `solver` | 36.6 | 2.2 | 2.4 |
| simwave | 41.3 | 2.7 | 3.3 |
| seismic-rtm | 46.9 | 1.4 | 1.5 |
| seismic_cpml | 88.6 | 1.5 | 1.3 |

To tell the rental from our changes, four groups of 16 then ran `a22066f7` as a `quick` build and the release, two in each order.

| Seconds, before and now | | | | |
|---|---|---|---|---|
| simwave | 20.1 and 21.2 | 18.4 and 20.9 | 14.5 and 12.9 | 14.8 and 16.1 |
| `solver` | 18.9 and 20.4 | 19.7 and 24.4 | 15.0 and 12.1 | 17.2 and 17.4 |

So most of it is the rental. But the release was slower in six pairs of eight, and we cannot exclude that it has lost some percent. [The shorter run before a store](660-a-scan-and-a-table.md) is the first thing to suspect.

## The peak

Spread `records` under `continue`, as 256 nodes with 8,192 workers. Every answer was right.

| Zipf 0.5, after 42 s | Sections a second | Share of the floor | Wire bytes for each changed | Acquire p50, p99, ms |
|---|---|---|---|---|
| first | 328,576 | 0.85 | 4.38 | 6.9; 174 |
| second | 342,894 | 0.78 | 4.38 | 5.9; 168 |
| third | 360,528 | 0.78 | 4.37 | 6.7; 157 |

The floor made 364,170, 412,517 and 462,496, each just before a run. A share is of the mean of those on either side, and the last has only one. The aim of 0.8 is missed in two.

| Uniform keys, 248,000 arrivals a second | Acquire p99, ms | The floor's, paced alike |
|---|---|---|
| even shares | 11,272 | 286 |
| shares by each machine's speed, and an unpaced warm-up | 913 | 138 |

**Twice the floor's is missed either way.** The slowest machine had 0.46 of the median's speed.

![The rate and the longest section, through a loss of power](figures/power-loss-0.3.png)

With even shares, a machine lost power 4.8 s into [another run](figures/power-loss-0.3.jsonl), whose slowest machine was 27 s behind by then, and whose p99 was 25 s. Its 128 workers died, and no saved write was lost. The job stalled once. The backlog was 165,000 sections after 1.2 s, and 26,000 after 5 s, so **that aim is missed too**; 95% was gone after 13.5 s.
