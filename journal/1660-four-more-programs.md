# Four more programs that nobody tuned for

These were chosen by what they are known to do, before they were fetched or read. Neither the journal nor `benchmarks/` names any of them.

| Program | From | What it does |
|---|---|---|
| `sfzomig3` | ahay/src (Madagascar) | zero-offset wave-equation migration |
| `marchenko` | JanThorbecke/OpenSource | Marchenko redatuming. Only `fdelmodc` of that repository has been tried |
| beampower | ebeauce/beampower | images earthquakes by backprojection; Python with a C kernel |
| `mmc` | fangq/mmc | Monte Carlo transport of photons in a mesh |

If one cannot be fetched or built natively, QuakeMigrate's kernel takes its place, and then lh3/bwa.

**The question for real machines.** Built unchanged with `lockclock cc`, with inputs of 20 to 40 s on four cores and the default options, what do their first runs gain on 4 and 16 machines of four cores?

## The first runs

No source was changed. Each was built by its own Makefile, but for Madagascar, whose few files we compiled directly. The inputs are synthetic, except `mmc`'s built-in `dmmc-cube60b`.
These are single runs of `671acc47`, in seconds from launch to exit, on virtual machines about 2 ms apart. The native times are the medians of five other machines.

| Program and input | Native | 4 machines | 16 | The answer |
|---|---|---|---|---|
| beampower: 30 stations, 16,000 sources, 108,000 samples | 23.4 | 12.0 | 9.5 | the native digest |
| `marchenko`: 901 shots of 901 traces, 32 focal points, 16 iterations | 27.7 | 47.4 | 55.2 | the native digest |
| `mmc`: 6 million photons | 26.7 | 9.4 | over 90 | within its random spread |
| with `-A 0`, a static loop whose answer is exact | 31.4, on one | over 90 | over 60 | none |
| `sfzomig3`: 256 by 256 by 16 cells, 128 frequencies | 21.7 | over 90 | over 90 | none; a tiny input gave the native norms on emulated nodes |

We had guessed the sizes on a loaded machine, and the very first runs were too short. With half the samples, 10 iterations and half the photons, the first three rows were 13.6, 7.4, 4.7; 18.0, 34.4, 37.7; and 13.1, 5.2, 3.2.

So one program of four gained, one gained or hung by chance, and two lost.

- **`mmc`** hangs once a thread must apply its posted updates early. That was the worst cause, since the program suits us, and [1661](1661-batches-of-posted-updates.md) mends it.
- **`marchenko`** reads its 1.9 GB in 9 s natively, and in 16 to 21 s here. In each iteration `main` then rewrites a table of 33 MB, and sent it to every machine itself: 9.8 GB, and 20 s. It also clears and reads 59 MB of results.
  Those bytes and its serial work take as long as a native iteration, so on such links its limit is about the native time.
- **`sfzomig3`** makes each one-dimensional FFT under one `critical`: 5 million sections of a few microseconds. That part is serial anywhere. Here a section takes 2 ms. `--profile` names the lines.
- **beampower** computes for 1.8 s of its 9.5. `main` alone takes 4.5, and starting 1.

**A second question.** On 16 such machines, which faults do these programs and the older imaging codes wait for, and where do their processors' cycles go? A loaded machine cannot tell a wait for the network from one for a core.


A build that logged each fault gave these, in one run each.

| | Whole, s | `main`'s faults that waited for the network | Those of two other threads | The largest other loss |
|---|---|---|---|---|
| beampower | 8.7 | 483, for 1.3 s, mostly in fresh memory | | 1.3 s serial |
| `shotwem` | 15.2 | 175, for 0.5 s | 1.5 and 0.9 s | 4.5 s from the threads' last store to the end of their barrier |
| PyGRT | 8.2 | 172, for 0.7 s | 0.2 s | 1.7 s serial; 1.4 s at the count of progress |
| `migrate --frequencies 1024` | 11.2 | 48, for 0.2 s | 0.2 s | 3.2 s for slower machines |
| `gradient --shots 512` | 19.2 | 238, for 1.3 s | 0.2 s | 4.9 s for slower machines |
