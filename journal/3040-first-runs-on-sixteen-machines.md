# First runs on sixteen machines

## The question

Emulated machines share cores, caches and a clock, and all run at one speed. What do our yardsticks, and four programs that nobody has tuned for, gain on 16 real machines?

## The method

`1db6b96b` with thin link-time optimisation, under `restart` with `--profile`, once each, on 16 virtual machines of four cores, at least 2 ms apart. A job was ended at 70 s.
Every machine first ran a short form of each yardstick natively: `survey --shots 3` took 4.8 to 12.7 s, with a median of 6.2; `gradient --shots 64` 10.1 to 14.9, and 13.2; `migrate --frequencies 64` 2.0 to 3.7, and 2.3.
Native times below are multiples of those medians, which overstates them by each program's serial start. Three or four machines ran each other program whole.

## The yardsticks

| Program | Native, s | Job, s | Speed-up; aim | Largest losses |
|---|---|---|---|---|
| `survey --shots 256` | 530 | 54.2 | 9.8; 13 | faults 18%, also within wavefield steps. 0.3.0 had 13 under `auto` |
| `gradient --shots 512` | 106 | 13.3 | 7.9; 11 | first touches of interleaved arrays, 28% |
| with `--stack 1` | 106 | 22.9 | 4.6 | the image's tour under `critical`, 39% |
| `migrate --frequencies 1024`, stacks 0, 2, 3 | 37 | 7.8, 7.3, 6.5 | 4.7, 5.0, 5.6; 10 | 1.7 to 2 s of a first checkpoint or the ending; faults; the slowest machine |
| `solver` | 45 | 20.2 | 2.2; 2.5 | barriers, 41% |

## Four public programs

They were chosen by their descriptions, before their code was read, and none had been run with lockclock: two of imaging, and two well-known proxies of other fields.
The first lines of the migration's header had been seen in a search. Sources are unchanged, with their own flags and `-g`.

| Program | Input | Native, s | First run | Why |
|---|---|---|---|---|
| UoB-HPC/miniBUDE `2b23c27` | `bm1`, `-i 62 -p 64` | 31 | **refused** | one `target update` is left in its build for processors, where it does nothing |
| LLNL/Quicksilver `eb68bb8` | CORAL-2's problem 2, 30 steps | 37 | **not one step in 70 s** | 67% in an `omp atomic write` to a cache, and 14% in `atomic capture` |
| JanThorbecke/OpenSource `54c88c1`, `marchenko_primaries` | its layered demo at 10 m: 451 shots | 62 | **over 70 s** | `main` computes alone for 18 s of it. Each pass moves 28 MB, since `guided` deals its table anew |
| desnesn/msc `47f27c9`, `rtm -p` | Marmousi at 12 m, one synthetic shot | 21 | **over 70 s**, nearly done | 12,000 barriers after 0.3 ms of work each, at 5.5 ms |

**None gained.** The profile named the right line in each. The two imaging codes could hardly gain on this network by any means: one is a quarter serial, and the other's steps are shorter than a round trip.
The worst cause, by what it withholds, is the refusal: miniBUDE's loop is long and shares almost nothing.
