# 1381. The main job by default

Does [marked code](1320-unknown-code.md) give the default its speed back? `46954ceb` (0.3.1) and `0c58be0a` were timed in turn, three times, on an idle AMD EPYC machine of 32 cores, with release builds.
Each job had 24 threads, on `--nodes 6 --workers-per-node 4 --link 100us,1200M --on-failure restart`. Every run that ended gave the native digest. `survey` was its first version, with four blocks for a team's fields and no scratch mark.

| Seconds | Plain, native | Marked, native | 0.3.1 | Marked job |
|---|---|---|---|---|
| `survey --threads 24 --shots 12` | 7.15; 8.01; 7.68 | 7.25; 7.72; 8.58 | over 25, each time | 9.07; 9.41; 9.09 |
| `gradient --shots 96 --batch 48` | 6.87; 7.32; 6.90 | 7.04; 7.21; 6.63 | 22.95; 21.71; 22.94 | 7.49; 7.62; 6.91 |
| `solver` | 9.66; 8.78; 8.74 | 9.20; 8.77; 8.65 | | |

The aim was 1.5 times native, and the medians are 1.18 and 1.09. **This only wins back what 0.3.1 had lost:** stores are unordered again, as in 0.3.0, which was not timed here.
Marked builds differ from plain ones by less than the noise. For the first two the code is identical.

A public migration, `shotwem` of SeismicJulia/Seismic.jl, calls FFTW from its OpenMP threads. Rebuilt with the wrapper and no other change, it was not strict on four nodes, and its image of 64 x 64 x 60 equalled the native one byte for byte.
