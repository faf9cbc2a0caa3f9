# What the release costs

`benchmarks/costs.sh` timed 0.3.0 (9e87268f) and 03ef67f7, which lacks only the last mends of 0.3.1, in turn, three times each, on a machine that ran nothing else. Both were release builds,
on four emulated nodes with `--link 2ms,200M`. Every run gave the same digest in both. The times are in seconds.

| Job | Mode | 0.3.0, default | Now, default | 0.3.0, `auto` | Now, `auto` |
|---|---|---|---|---|---|
| `survey` | `restart` | 1.66, 1.66, 1.65 | 15.82, 17.25, 16.07 | 1.71, 1.80, 2.39 | 1.83, 2.45, 2.50 |
| `survey` | `stop` | 8.18, 8.10, 7.92 | 40.62, 32.18, 42.17 | 8.37, 8.37, 7.78 | 8.56, 10.64, 9.31 |
| `gradient` | `restart` | 2.36, 1.78, 1.83 | 9.94, 8.70, 9.05 | 2.11, 1.90, 1.85 | 1.81, 1.90, 2.00 |
| `solver` | `restart` | 3.51, 3.29, 3.32 | 47.98, 46.86, 47.83 | 3.44, 3.38, 3.24 | 9.85, 9.77, 9.77 |
| `solver` | `stop` | 3.47, 3.48, 3.34 | 55.83, 54.11, 53.60 | 3.46, 3.47, 3.29 | 10.90, 10.70, 10.60 |

| `lockclock bench` | 0.3.0, sections a second | Now |
|---|---|---|
| `records` | 12,020, 12,160, 12,180 | 11,390, 11,730, 11,750 |
| `hot` | 2,240, 2,880, 3,200 | 1,920, 2,560, 2,560 |

So the default takes 4 to 16 times as long. Under `auto`, `solver` takes three times as long, and the others are nearly level. `records` sends 3.2 bytes for each changed byte.
