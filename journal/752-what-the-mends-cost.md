# What the mends cost

`benchmarks/costs.sh` timed 0.3.0 and a build with most of the mends of 0.3.1 (2fcc71f9), in turn, three times each, on a machine that ran nothing else. Both were release builds,
on four emulated nodes with `--link 2ms,200M`. Every run gave the same digest in both.

| Job | Mode | Consistency | 0.3.0, seconds | With the mends |
|---|---|---|---|---|
| `survey` | `restart` | the default | 1.62, 2.14, 2.42 | 4.46, 4.09, 3.74 |
| `survey` | `restart` | `auto` | 1.77, 1.59, 1.93 | 1.80, 2.21, 2.17 |
| `survey` | `stop` | the default | 8.05, 8.05, 8.10 | 14.62, 14.68, 13.45 |
| `survey` | `stop` | `auto` | 8.04, 8.20, 8.25 | 8.61, 9.77, 8.94 |
| `gradient` | `restart` | the default | 1.80, 1.80, 1.78 | 3.97, 1.93, 1.79 |
| `gradient` | `restart` | `auto` | 1.80, 1.75, 1.82 | 1.90, 1.92, 1.91 |
| `solver` | `restart` | the default | 3.26, 3.18, 3.25 | 7.90, 8.02, 7.96 |
| `solver` | `restart` | `auto` | 3.20, 3.30, 3.23 | 7.89, 7.80, 7.67 |
| `solver` | `stop` | the default | 3.28, 3.33, 3.37 | 8.83, 8.95, 8.86 |
| `solver` | `stop` | `auto` | 3.36, 3.35, 3.33 | 8.82, 8.88, 8.86 |

| `lockclock bench` | 0.3.0, sections a second | With the mends |
|---|---|---|
| `records` | 12,050, 12,410, 12,360 | 11,660, 11,610, 11,320 |
| `hot` | 2,240, 2,880, 3,200 | 2,560, 2,560, 2,560 |

`survey` pays for the new default, `release`, and `auto` gives most of that back. `solver` is about two and a half times slower under either. We suspect its reductions,
which take a lock again ([740](740-openmp-without-guesses.md)), but did not measure them apart. [The changelog](../CHANGELOG.md#slower) names the other costs.
