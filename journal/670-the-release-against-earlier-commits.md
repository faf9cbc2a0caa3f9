# The release against earlier commits

We timed `29731e4e` against version 0.2 (`b93ffda`) and against [the baseline](01-baseline.md) (`8071eb1`), all as release builds.
Each series had a virtual machine of 32 cores that ran nothing else, and the two commits took three turns each, the older first, with no warm-up.
The processors were AMD EPYC, and the host was shared. Every run is below, in its order, and none was repeated or left out.

- `solver` and `gradient` take 12% less time than in version 0.2, and `survey` 4% less. For those three, every run of the release was faster than every run of version 0.2.
- `wave`, `model`, `records` and `hot` show no change that three turns can tell from noise.
- `records` makes about twice as many sections as in the baseline, and `hot` 5.3 times as many.
- `records` makes 1.6 times as many as Redis, so **the aim of twice is missed**.

The nodes talk over loopback, because `b93ffda` has no `--link`. A round trip costs little there, so these figures show what the code costs, and say little about a real network.

## The yardsticks against version 0.2

Each program was built with `cc -O3 -ffp-contract=off -fopenmp -pthread`, and ran under `restart` on 4 nodes of 4 workers.

```sh
export OMP_NUM_THREADS=16
run="timeout -k 5 90 lockclock run --nodes 4 --workers-per-node 4 --on-failure restart --"
$run build/survey --threads 16 --shots 16
$run build/wave --threads 16 --planes 2048 --side 256 --steps 100
$run build/model --threads 16 --megabytes 4096 --hold-s 0
$run build/solver
$run build/gradient
```

The times are seconds from launch to exit. The native program ran twice before the series, with 16 threads, and its times are those that it printed itself.

| Program | `b93ffda` | Median | `29731e4e` | Median | Ratio of times | Native |
|---|---|---|---|---|---|---|
| `survey` | 12.86; 12.64; 12.81 | 12.81 | 12.24; 12.49; 9.98 | 12.24 | 0.96 | 12.84; 12.35 |
| `wave` | 8.67; 6.58; 6.49 | 6.58 | 7.12; 6.60; 5.70 | 6.60 | 1.00 | 7.36; 7.78 |
| `model` | 16.31; 10.83; 10.52 | 10.83 | 10.95; 11.18; 11.11 | 11.11 | 1.03 | 6.34; 6.36 |
| `solver` | 17.52; 19.52; 17.32 | 17.52 | 15.49; 15.49; 15.33 | 15.49 | 0.88 | 12.82; 12.78 |
| `gradient` | 13.95; 14.08; 14.31 | 14.08 | 12.41; 13.02; 11.81 | 12.41 | 0.88 | 12.40; 11.17 |

All 30 runs exited with status 0. `model` checks its own sum in every thread, and the others printed the native digest each time:
`124ff00c4aa2d700` for `survey`, `b1a7d781293acdc5` for `wave`, `cde11482c5d5cb99` for `solver` and `9750625f32efc067` for `gradient`.
The native runs did not take turns with the others, and the machine's speed drifted, so a time below the native one shows no gain.

## Locks against version 0.2

These ran in the same turns, after the yardsticks. The first and the last are as `benchmarks/compare.py` runs them, under `stop`, which is the default.

```sh
bench="timeout -k 5 60 lockclock bench"
$bench records --locks 20000 --skew 0 --workers 64 --seconds 5 --nodes 8 --json
$bench records --locks 20000 --skew 0 --workers 64 --on-failure continue --seconds 5 --nodes 8 --json
$bench hot --workers 500 --seconds 5 --nodes 8 --json
```

| Sections a second | `b93ffda` | Median | `29731e4e` | Median | Ratio of rates |
|---|---|---|---|---|---|
| `records`, `stop` | 129,300; 130,677; 132,865 | 130,677 | 113,544; 134,692; 147,917 | 134,692 | 1.03 |
| `records`, `continue` | 126,076; 130,699; 129,234 | 129,234 | 113,696; 131,379; 152,351 | 131,379 | 1.02 |
| `hot`, `stop` | 22,080; 21,088; 22,510 | 22,080 | 19,923; 21,903; 23,725 | 21,903 | 0.99 |

Every run passed its own check. The host was busy during the release's first turn: the machine's cores waited 11.3 s for it in all, and at most 1.2 s in each other turn.
The release's range holds the whole of version 0.2's in every row, so we claim neither a gain nor a loss.

## Locks against the baseline, and Redis

The second series ran the same three commands on a second machine. Every run passed its own check.

| Sections a second | `8071eb1` | Median | `29731e4e` | Median | Ratio of rates |
|---|---|---|---|---|---|
| `records`, `stop` | 68,411; 68,625; 71,182 | 68,625 | 130,535; 127,040; 134,786 | 130,535 | 1.90 |
| `records`, `continue` | 69,511; 70,102; 72,030 | 70,102 | 142,950; 127,622; 148,957 | 142,950 | 2.04 |
| `hot`, `stop` | 4,111; 4,033; 3,883 | 4,033 | 21,453; 20,685; 22,732 | 21,453 | 5.32 |

The cores waited for the host for 5.4, 18.4 and 7.6 s in the baseline's turns, and for 2.7, 5.6 and 1.3 s in the release's, so these ratios may flatter the release a little.

Redis 7.0.15 ran at the end of each of the six turns, with the release's script and client. It had 12 primaries with a replica each, or one pair for the one lock, and every count was exact.

```sh
benchmarks/compare.py --runs 1 --seconds 5 --systems redis uniform
benchmarks/compare.py --runs 1 --seconds 5 --systems redis hot
```

| Redis, sections a second | In the baseline's turns | In the release's turns | Median of the last three |
|---|---|---|---|
| 20,000 locks, 64 workers | 83,281; 67,485; 79,628 | 88,030; 84,539; 91,331 | 88,030 |
| One lock, 500 workers | 7,056; 6,862; 6,818 | 6,940; 6,723; 7,409 | 6,940 |

Under `continue`, the release's `records` is 1.62, 1.51 and 1.63 times the Redis of the same turn. By medians it is 1.62 times, or 1.70 against the median of all six, and under `stop` it is 1.48 times.
`hot` is 3.1 times Redis. [The roofline](460-one-quiet-section.md#the-roofline) says what twice would need for `records`.
