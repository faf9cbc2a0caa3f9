# Codes that deal shots to threads, on 16 machines

**The problem.** Deepwave's kernel gained 2.7 times on 16 machines, where the aim is 6, and `gradient --shots 512` 6.3 to 8.1, where the aim is 7 in every run.
[Rows](480-rows-by-the-byte.md), [frees](481-giving-memory-back.md) and [first touch](482-first-touch.md) have entries of their own. This one has the sum, and what is left.

## Figures

One rental of 16 machines, `restart`, `quick` builds, seconds from a launch at the same moment on all to exit. Each digest was the native one.
Other jobs shared the network's hosts, and its speed came and went.

| | Native: median, and range | `02f7ce5` | soon after `c63b721` | `cea8637` |
|---|---|---|---|---|
| Deepwave, as in [322](322-real-programs.md) | 14.1, 11.3 to 17.4 | 5.9; 6.4; 6.7 | 3.6; 3.5; 4.3, and later 4.1; 3.4; 3.7 | 5.3; 6.0; 6.9, and three minutes later 3.7; 3.5; 3.2 |
| Another input: the same, but every step is stored | 27.0, 22.3 to 36.9 | | 7.8; 7.9; 7.0 | 6.2; 6.2; 6.3 |
| `gradient --shots 512` | 111.7, 105 to 137 | 17.4 | 14.3; 14.9; 17.0 | 17.6; 16.5; 16.3; 15.8 with `--profile` |

So Deepwave gains 3.3 to 4.3 times, and 2.0 to 2.6 in one bad spell. `gradient` gains 6.3 to 7.8. **Both aims are missed.**
The small `gradient` waits for 71 to 135 round trips over 16 seeds, and for 137 to 187 with `--stack 1`. Each seed had a machine to itself, which posed as four.
A job of 64 threads that does nothing takes 0.4 to 0.5 s.

A second rental, at `fb134cb`, had a slower network: from one machine, bare TCP reached 63, 187 and 68 MiB/s to three others. Its slowest machine was 1.55 times as slow as the median.

| | Native: median, and range | Runs | Speed-up |
|---|---|---|---|
| Deepwave | 11.2, 8.8 to 16.5 | 5.2; 5.0; 4.9 | 2.1 to 2.3 |
| `gradient --shots 512` | 121.8, 104 to 189 | 18.4; 17.1; 19.1 | 6.6; 7.1; 6.4 |

`model --threads 16 --megabytes 4096` on 4 machines took 40.0 s on the first rental, and 52 to 68 s in four groups of the second, where the aim is under 40. That is the link: at 65 MiB/s its bytes need 63 s.
With 1 GB, on one of those groups, it took 14.3 and 18.2 s, and `02f7ce5` took 18.6 and 18.1.

## The roofline

| Seconds | Deepwave | `gradient` |
|---|---|---|
| The work, on 16 median machines | 0.9 | 7.0 |
| What the slowest machine adds, at 1.25 times as slow | 0.2 | 1.7 |
| What `main` must read through its link: 95 and 217 MiB | 0.5 | 1.1 |
| Launch and exit | 0.4 | 0.4 |
| Sum | 2.0 | 10.2 |
| What the aim allows | 2.3 | 16.0 |

Deepwave's aim leaves 0.3 s for all faults, barriers and frees, which is about a hundred round trips. Its first region alone waits for over 40, for memory that nobody has written, and each takes 5 to 10 ms while every core computes.

Of `gradient`'s 15.8 s, the threads computed for 8.0, and waited 2.5 for the slowest and 2.3 for that one's faults. `main` read for 1.3. Which machine is slowest changes from minute to minute, and in one region of the first batch it took twice as long as the median.

`wave` takes 11 to 12 s on 64 machines because its `main` fills 2.3 GB, which then cross one link. The version by hand fills each part where it is used.

## Why Deepwave's native time was once 43 s

That driver is lost, and ours does all that its description says. The description leaves out three things. For two shots on one core here, in seconds of processor:

| As ours, `-Ofast -mavx2` | `-O2`, `-O3` or `-Ofast` without the other flag | every step stored | the grid's size not counting its border |
|---|---|---|---|
| 0.7 | 2.5 to 3.2 | 1.2, and once 11 | 0.9 |

Rentals also differ: our own input has taken 13.6, 14.1, 14.3, 15.4 and 17.5 s. Storing every step on a slow rental would come near 43. Flushing denormals makes no difference.

## What went again

| Mechanism, last in `71c6aca` | With | Without |
|---|---|---|
| Recognising a box like the last by its second row: `survey --shots 64` | 11.7; 10.6 | 10.9; 11.5 |
| A wider fetch and a narrower grant in fresh memory: Deepwave | 3.6; 3.5; 4.3 | 3.8; 3.5; 4.7 |

Fetching discarded pages again stays. Without it the same three turns took 4.6, 4.5 and 4.7 s.

## Not built

**A store to fresh memory need not wait for anybody,** if its node knows that nobody had written there at its workers' last synchronisation. A node could ask every home, once, which blocks of some gigabytes it has ever heard of, and take
the others for zeroes until it next synchronises. That would save most of the first region's waits, about a tenth of Deepwave's time. But the home would no longer know all who have a page, and a claim could not tell that its page is private.
