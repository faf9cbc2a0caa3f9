# The imaging codes on real machines, before and after tags

**The question.** Emulated machines are all equally fast, and share one memory and one kernel. What do marked `survey`, `gradient` and `migrate` lose on 16 real ones, which differ by up to two times,
and is the largest loss the same as on emulated ones? `migrate` has never run on any. Sixteen machines of four cores is the smallest cluster for which there are aims.

## Before

A `quick` build of `4ace897c`, under `restart`, with `--profile`, from launch to exit, once each. Natively the same small `migrate` took 3.9 to 7.6 s on those machines, with a median of 5.9.
Native times are 16 times the median of a job with a sixteenth of the work, so they count its serial part 16 times.

| Program | Native, s | Seconds | Largest losses |
|---|---|---|---|
| `migrate --frequencies 1024` | 95 | 36.9 | 16 s in 7,300 faults a thread on the interleaved images; 5.8 s at the `critical` that counts; 2.8 s in checkpoints |
| with `--progress 0` | | 34.2 | 18 s in faults; `free` now publishes in the `critical`'s place |
| with `--stack 2` | | 26.7 | 11 s in 2,000 faults |
| with `--ramp 1` | | 28.3 | |
| `gradient --shots 512` | 190 | 23.7 | 4.7 s for slower machines; 3 s in faults; 1.2 s as `main` sums |
| with `--stack 1` | | 31.8 | 8.9 s at the `critical`: 64 sections of 8.3 MiB |
| `survey --threads 64 --shots 256` | | over 130 | half the time at the image's locks, in write-backs |
| with `--consistency auto` | | 72.5 | 11 s for slower machines; 3.9 s at the locks |

## Half-way

`c51a1d88` has tags, stealing, lanes in the heap, and interleaved pages that stay at their homes. This is another rental, whose machines were about a fifth faster (the small `migrate`: 3.7 to 7.2 s, median 4.9). Once each.

| Program | Seconds | Largest losses |
|---|---|---|
| `migrate --frequencies 1024` | 11.0, by its own clock | 2 s for slower machines; 1.7 s in checkpoints; 1 s as `main` sums |
| with `--stack 2` | 8.5 | 1.8 s for slower machines |
| with `--ramp 1` | 10.9 | 1.5 s in checkpoints; 0.9 s in faults; 0.9 s as `main` sums |
| `gradient --shots 512` | 17.3 | 4 s for slower machines; 1.6 s in faults; 1.2 s as `main` sums |
| `survey --threads 64 --shots 256` | 46.4 | 7 s for slower machines; 3.5 s at the locks |
| `shotwem` | 36.4 | 25 s in 8,100 faults a thread, on one array |
| PyGRT | 16.5 | 9.9 s as `main` writes its files |

## After

**The question.** Do the aims hold on 16 machines, in three runs each and with the native answers, now that `shotwem`'s mappings are mended and atomics have tokens?

No. [PERFORMANCE.md](../docs/reference/PERFORMANCE.md) has the runs of `cc1df34a`. This time the native jobs are whole, but for `survey`'s.
The rental was noisy, and every program but `shotwem` was slower in its later runs. The three rentals cannot be compared closely, and no older build ran beside this one.

| Program | Speed-up | Aim | What is left, in the median run or near it |
|---|---|---|---|
| `survey` | 9.9 | 14 | 9 s for slower machines, 7 s at barriers, 4 s at the locks, and 2.6 to 7.7 s in starting and ending |
| `gradient` | 6.4 | 10 | 4.5 s for slower machines, 3.5 s in faults, 1.2 s as `main` sums |
| `migrate` | 5.4 | 9 | 1.9 s in checkpoints, 1.8 s for slower machines, 1.5 s in faults, 0.9 s as `main` sums |
| `shotwem` | 3.1 | 5 | 4.8 s in 1,000 faults a thread, 1.1 s as `main` sums |
| PyGRT | 1.2 | 8 | 14.5 s for its files ([1464](1464-threads-halt-together.md)) |

Once each: `migrate --stack 2` took 9.5 s, `gradient --stack 1` 31.4 s with 12.2 s at its `critical`, and `solver` 30.9 s.

A loop that is dealt statically cannot beat 16 times the slowest machine's speed. For `migrate` that is 16 × 69 / 87, or 12.7, before any byte moves. `main` must then fetch 236 MB, which takes 1.2 s, so its limit is about 10.
