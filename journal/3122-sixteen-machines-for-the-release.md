# Sixteen machines, for the release

## The question

The README's speed-ups must be of this release's defaults. What do the programs of [entry 3043](3043-sixteen-machines-again.md) gain on 16 machines now, and how far is each from its own limit?
Emulated machines share their cores, so they cannot say.

## The method

`991078e0`, built for release, with no option but `shotwem`'s, on 16 virtual machines of four cores, at least 2 ms apart. Times are of three rounds, from launch to exit, and every run is here.
**One machine had 36% of its time stolen during the first native run, and was replaced** before any job ran. In the jobs 1 to 6% was stolen on average, and up to 27% on one machine. In the native runs it was under 1%.

Every machine ran each program natively, 5 to 20 minutes before the jobs, and the rival is the median. `survey`'s time is 16 times that of 16 shots. After the jobs a shot took 5% longer.
`gradient`'s and `migrate`'s are twice that of half the size, with `--stack 0`. The others ran whole.

| Program | Input |
|---|---|
| SeismicJulia/Seismic.jl `7ae01ad`, `shotwem`, at `-O2` | 2,048 traces by 400 depths, 511 frequencies |
| Dengda98/PyGRT `1a0e14be`, `greenfn` | `-Mmilrow -D2/0 -N4096/0.08 -R2/80/2`: 2,049 frequencies, 600 files |
| UoB-HPC/miniBUDE `2b23c27`, with `-march=x86-64-v3` | `bm1`, `-i 62 -p 64` |

Every digest was the native one. `greenfn`'s files were the native ones byte for byte, and so was `shotwem`'s image, against 64 native threads. miniBUDE passed its own check.

## The table

A speed-up is the median job's. The limit is the sum of the machines' speeds for `survey` and `greenfn`, which deal their work out. For the others it is 16 times the slowest machine's speed, since their loops are `static`.
The serial part is taken off for `survey`, `solver` and `greenfn`, and was not measured for the others.

| Program | Native, s | Jobs, s | Speed-up | Aim | Limit | In 3043 |
|---|---|---|---|---|---|---|
| `survey --threads 64 --shots 256` | 562 | 51.5, 48.5, 55.5 | 10.9 | 13 | 16 | 10.5 |
| `gradient --shots 512` | 154 | 19.1, 17.6, 18.3 | 8.4 | 11 | 12.4 | 7.4 |
| with `--stack 1` | 154 | 25.5, 20.2, 22.0 | 7.0 | 11 | 12.4 | 5.3 |
| `migrate --frequencies 1024 --stack 0` | 80 | 9.8, 12.3, 12.1 | 6.6 | 10 | 11.5 | 3.3 |
| `--stack 2` | 80 | 9.4, 9.6, 11.0 | 8.3 | 10 | 11.5 | 6.8 |
| `--stack 3` | 80 | 10.1, 10.3, 10.6 | 7.7 | 10 | 11.5 | 6.9 |
| `solver` | 44 | 20.9, 18.3, 16.5 | 2.4 | 2.5 | 10 | 1.6 |
| `shotwem`, with `--races warn` | 70 | 8.4, 8.6, 8.8 | **8.2** | 6 | 13 | 5.4 |
| `greenfn` | 45 | 34.5, 39.1, 44.2 | **1.2** | 8 | 15 | 2.6 |
| miniBUDE | 28 | 4.0, 3.8, 4.1 | 7.1 | | 13 | 5.6 |

**Only `shotwem` meets its aim.**

**The last column shows no gain of the code.** It is another rental, with less stolen time. Native times are longer here for `gradient` and `migrate`, which flatters a speed-up, and most of their jobs took longer too. The public programs' inputs were made anew, and `greenfn`'s has half the work.
Only `migrate --stack 0` has clearly changed: its region now lasts over five seconds in every run, and its slowest job took 12 s where it took 20.

**`greenfn` gains next to nothing.** A fourth run had `--profile`, and took 34 s. For 17 of them, threads waited for the `critical` that prints its progress after each frequency. Each section publishes the spectra, which lie among each other, and moves 2.1 MiB, for one thread after another.
Then `main` spent 6.5 s alone, where it writes the files and natively takes 0.1 s. Faults in the spectra took 3.7 s. That `critical` is the thing to take next.
