# What the ordered default costs

`benchmarks/costs.sh` timed a build from before [810](810-one-writer-at-a-time.md) (4da4c798) and one after [812](812-scattered-stores.md) (7a9c961e), in turn, three times each, on a machine that ran nothing else.
Both were release builds, on four emulated nodes with `--link 2ms,200M`. Every run that ended gave the same digest in both. These are the ranges, in seconds.

| Job | Mode | Default, before | Default, after | `auto`, before | `auto`, after |
|---|---|---|---|---|---|
| `survey` | `restart` | 3.9 to 4.6 | **no result in 100** | 1.7 to 2.2 | 1.7 to 2.2 |
| `survey` | `stop` | 13.0 to 14.1 | **no result in 100** | 9.0 to 9.6 | 8.3 to 10.5 |
| `gradient` | `restart` | 1.8 to 1.9 | **13.7 to 14.8** | 1.9 | 1.9 |
| `solver` | `restart` | 7.9 to 8.1 | **no result in 100** | 8.1 | 7.9 to 10.4 |
| `solver` | `stop` | 9.0 to 9.1 | **no result in 100** | 8.9 to 9.0 | 9.0 to 9.1 |

`bench records` is level, at about 11,600 sections a second. `hot` made 1,900 to 2,200, and had made 2,600 to 3,200.

So on a slow link the default is at least 7 to 25 times slower than it was. Whether those four jobs would have ended is not known. Two teams of two that meet at barriers on two nodes take about 45 s, and half a second unordered.
A numerical job that uses no release stores should be given `--consistency auto`, or `LOCKCLOCK_STORES=unordered`.

[900](900-pages-that-nodes-keep.md) has since removed much of this cost.
