# What a shot of `survey` loses

**The question.** `survey` gains 9.9 times on 16 real machines, and its limit is about 14.5. The profile blames barriers and slower threads, but the native program waits at its barriers too.
On machines with no core to spare, how long do a shot's first step, its other steps and its stacking take, beside the native program's on the same machine?

**A second question.** What do lazy sections leave of that?

`survey` was given timers, and ran with `--threads 64 --shots 256` on 16 machines of four cores. These are milliseconds for each shot, near the median machine. The two columns of lockclock are from different rentals, once each.

| | Native | `2dfdf1d8` | With the first, removed design of [lazy sections](1581-lazy-sections.md) |
|---|---|---|---|
| The queue, and its barrier | 0 | 75 | 41 |
| The first step, which fetches 2.6 MB of the model | 2 | 60 | 59 |
| Stacking | 9 | 225 | 94 |
| The barrier after it | 1 | 85 | 64 |
| The other steps, on the fastest machine | 1,550 | 1,940 | 1,570 |
| The job, in seconds | | 49.2 | 41.5 |

So the barriers were not at fault. The steps were slow because the node took a core for other teams' tags and pulls, and because every other team's write to a global cost a fault at the next barrier.
The first node used 20 s of processor in lending the model, and the others 5.

**A third question.** What do the imaging codes gain with all of this, on 16 machines and on 64, and does `survey` give its digest though one of those is killed?

This rental ran `6d2248cf`, and its machines were half as fast: a native shot took about 4 s, and from 1.5 to 10. Four sets of 16 ran at once. Their runs are [below](#the-runs). Every aim is missed.

| | `2dfdf1d8` | `6d2248cf` |
|---|---|---|
| `survey`, seconds; each run on another set | 96.6 | 86.3; 79.3; 87.1 |
| Its speed-up over that set's median machine | 11.6 | 11.6; 12.5; 13.4 |
| Its stacking, ms a shot, on some of the machines | 280 to 640 | 150 to 250 |
| Sections a second, 64 threads with 64 private mutexes each | 0.64 million | 2.6; 2.7; 2.5 million |
| `gradient --shots 512`, seconds, alternately on one set | 30.4; 30.2; 34.0 | 31.7; 27.3; 33.4 |

So `survey`'s gain is within the spread between sets, and at best wins back the 13 times of 0.3.0 under `auto`. `gradient` is unchanged. A private section still takes 24 µs there, where the design that stored to the image took 4 on faster machines.

On all 64, `survey --shots 1024` lost a machine 30 s after its launch. It had no checkpoint yet, so it went back to its start, took 105 s more on 63 machines, and passed its own check. That part is about 40 times one machine.
The run without a fault ended at our script's time limit, since some machines had begun late, so there is no second digest to compare. Two earlier runs on 16 ended in the same way.
At that size a shot waits about 230 ms at the queue and 280 after stacking, since each of those barriers has a round of the whole job. Those rounds, and the faults on `queue` and `teams`, are the next losses to remove.

## The runs

Seconds on 16 machines.

| Program | Native | Job | Speed-up | Largest loss |
|---|---|---|---|---|
| `survey --threads 64 --shots 256`, on three sets of machines | 1,005; 992; 1,171, from 4 shots | 86.3; 79.3; 87.1 | 12.5 | faults and barriers between shots |
| `gradient --shots 512` | 218, from 64 shots | 31.7; 27.3; 33.4 | 6.9 | slower machines, and faults |
| `migrate --frequencies 1024` | 112, from 256 frequencies | 12.6; 20.9; 21.2 | 5.3 | slower machines |
| `greenfn` of [PyGRT](https://github.com/Dengda98/PyGRT), 901 frequencies | 39.5 | 9.1; 9.6; 7.6 | 4.3 | faults, and `main`'s serial part |
| The scalar kernel of [Deepwave](https://github.com/ar4/deepwave) 0.0.20, 128 shots | 61, from 32 shots | 9.5; 17.7; 18.2 | 3.5 | faults on its snapshots |
| `shotwem` of [Seismic.jl](https://github.com/SeismicJulia/Seismic.jl), 256 frequencies | 62 | 20.9; 20.6; 17.6 | 3.0 | faults on the threads' images |

On all 64 machines, `gradient --shots 2048 --batch 256` took 52 s once, which is 17 times faster than one.
