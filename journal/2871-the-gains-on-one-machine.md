# What bindings, posted updates and first use gain together

`d9a132ef` against `4fb23f7d`, in turn, three times each, on a virtual machine of 32 EPYC cores that ran nothing else. Both have thin link-time optimisation, and the programs `-O3 -march=native`.
The entries from 2710 on say what each change gains by itself. The later commit lacks [a busy node's cores](2732-a-busy-nodes-cores.md), [arrays of records](2731-arrays-of-records.md), the early binding of OpenMP's calls, and the longer wait of posted updates.

Seconds from launch to exit, under `restart` and `release`, with 24 threads. *Fast* is six machines with `--link 100us,1200M`, and *slow* twelve with `2ms,200M`. A run was ended at 30 s. Every other had the native digest.

| Program | Native | Fast, before | Fast, after | Ratio; aim | Slow, before | Slow, after | Ratio; aim |
|---|---|---|---|---|---|---|---|
| `migrate --frequencies 480 --stack 0` | 5.3, 5.2, 6.9 | 17.6, 15.1, 17.9 | 4.4, 4.4, 4.3 | 0.82; 1.15 | 27.3, 29.5, 23.3 | 4.8, 5.2, 5.1 | 0.96; 1.4 |
| `--stack 2` | 3.6, 3.8, 3.7 | 8.2, 7.3, 7.7 | 4.3, 4.2, 4.3 | 1.15; 1.15 | 15.3, 13.4, 14.1 | 4.7, 4.6, 4.4 | 1.25; 1.4 |
| `--stack 3` | 3.5, 3.6, 3.7 | 3.8, 4.0, 4.1 | 4.4, 4.1, 4.2 | **1.19**; 1.15 | 4.7, 4.4, 4.6 | 4.7, 4.8, 4.9 | 1.35; 1.4 |
| `--ramp 1` | 4.7, 4.7, 4.4 | 15.2, 14.7, 14.5 | 5.8, 6.1, 6.4 | **1.31**; 1.15 | ended, 22.0, ended | 9.1, 11.8, 10.4 | **2.22**; 1.4 |
| `--stack 1 --work 100 --frequencies 4096` | 2.3, 2.4, 2.4 | not run | 8.8, 8.1, 7.3 | **3.4**; 3 | | | |
| `gradient --shots 96 --batch 48 --stack 0` | 3.9, 4.1, 4.2 | 4.4, 4.1, 4.0 | 4.2, 4.4, 4.2 | 1.03; 1.15 | 5.5, 5.6, 5.4 | 5.2, 5.2, 5.2 | 1.28; 1.4 |
| `--stack 1` | 4.3, 4.4, 4.4 | 4.9, 5.0, 4.9 | 4.9, 5.0, 4.9 | 1.13; 1.15 | 6.7, 6.8, 6.9 | 6.3, 6.4, 6.6 | **1.47**; 1.4 |
| `solver --steps 120` | 4.8, 4.8, 4.8 | 7.0, 7.1, 6.9 | 6.4, 6.3, 6.4 | **1.33**; 1.25 | 19.7, 19.5, 19.5 | 9.5, 9.6, 9.6 | **1.98**; 1.6 |

Ratios are of medians, and those in bold miss their aim. `--stack 0` beats its native time, probably because there neighbours' images share cache lines. **`--stack 3` has become 4 to 7% slower,** and the cause was not looked for.

| Four machines of four threads, `2ms,200M` | Native | Before | After |
|---|---|---|---|
| `survey --threads 16 --shots 8` | 3.9, 4.8, 3.8 | 9.5, 9.7, 9.6 | 5.7, 5.7, 5.4: **1.45** times native, against an aim of 1.25 |
| with `--passes 10` | 6.3, 4.6, 4.8 | all ended | 9.5, 9.8, 9.8 |

| Thousands of saved sections a second: 8 nodes, `continue`, 4 s | Before | After |
|---|---|---|
| `bench records --workers 64 --skew 0.5` | 25, 26, 24 | 101, 79, 89 |
| with `--layout spread` | 35, 36, 25 | 90, 83, 85 |
| `bench hot` | 8.9, 8.3, 6.4 | 16.1, 14.0, 13.8 |

The gain in `records` only wins back part of the first version's 122,000, now with POSIX's ordering.
