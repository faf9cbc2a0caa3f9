# Numba's migration, timed

[Its ratio](2981-numba.md) had never been measured. `benchmarks/python.sh` ran it on `4c648d84`, as six nodes of four with `--link 100us,1200M` under `restart`, on 32 quiet cores, in the quick profile, alternately with 24 native threads.
Times are from launch to exit, with Numba's compiling. Every fingerprint was the native one.

| `SIZE` | Native, s | Job, s | Ratio of the medians |
|---|---|---|---|
| `160 8000` | 26.2; 27.1; 25.2 | 31.1; 31.0; 29.9 | 1.18 |
| `64 2000` | 7.2; 8.0; 7.5 | 12.9; 11.9; 12.5 | 1.68 |

Both lose about 5 s, so the loss is in starting, importing and compiling, and not in the `prange`. The aim of 1.5 holds from about 10 s on. Nothing was changed for it.
