# Programs that others wrote, on real machines

**The problem.** In version 0.2 our own `survey` ran 45 times faster on 64 machines, and no public seismic code gained more than 1.7 times on 16.
This entry says what [shared writers](320-pages-that-several-nodes-write.md), [the predictor](321-one-predictor.md), [discards](305-dead-memory.md),
[reductions without a lock](217-reductions-without-a-lock.md) and cheaper large sections made of that. Most aims were missed.

## How it was measured

One rental of 64 virtual machines with four cores. Each program first ran natively on eight of them. Then three groups of 16 and three of 4 each ran every program once, under `restart`,
with release builds. So the three runs of a row were made at the same time, on different machines. Times are seconds from launch to exit. Every run printed what the native ones did.

The kernels are unchanged. The drivers and inputs are ours, and are not those of the figures for 0.2. Deepwave's takes under half as long natively, which leaves less to gain.

| Program | Native: median, and range | Commit | 4 machines | 16 machines |
|---|---|---|---|---|
| `gradient --shots 512` | 164.9, 148 to 192 | `1b18445` | | 24.7; 27.3; 21.0 |
| | | `429fbf1` | 52.1; 56.0; 54.4 | 21.0; 26.3; 20.3 |
| with `--stack 1` | 159.8, 117 to 216 | `1b18445` | | 64.0; 70.8; 56.7 |
| | | `429fbf1` | 59.1; 66.9; 62.4 | |
| Deepwave: 2 batches of 64 shots, 160 by 420, 800 steps | 17.5, 16 to 22 | `1b18445` | 13.8; 17.9; 16.4 | 10.6; 10.0; 8.4 |
| | | `429fbf1` | 11.7; 16.0; 12.1 | 6.4; 9.1; 6.5 |
| `migr` | 28.7, 23 to 34 | `1b18445` | 21.1; 25.0; 20.8 | 58.3; 57.2; 50.2 |
| `solver` | 39.1, 24 to 45 | `1b18445` | 21.1; 25.4; 24.6 | 25.2; 30.1; 21.0 |
| simwave | 46.2, 28 to 51 | `1b18445` | 21.3; 23.3; 22.2 | 22.8; 27.7; 18.3 |
| seismic-rtm, with `--count-main` | 54.8, 44 to 62 | `1b18445` | 38.7; 45.5; 41.7 | 81.5; 95.7; 54.0 |
| seismic_cpml | 102.0, 73 to 123 | `1b18445` | 94.5; 107.3; 116.7 | 89.6; 117.6; 105.8 |

The rest is of `429fbf1`.

| | Runs |
|---|---|
| `gradient --shots 2048 --batch 256` on 64 | 36.0 with `--profile`; 41.8; 37.6. It passed its own check, and was not run natively |
| a step of `solver --planes 1600 --side 384` on 16, ms | 375; 441; 333. One machine took 2,794, and two others had not ended 30 steps in 100 s |
| a step of `wave --planes 16384 --side 128` on 64, and by hand, ms | 22.9 and 12.9; 21.9 and 18.3. The whole jobs took 12.2 and 1.6 s; 11.2 and 1.9 s |
| `survey --shots 64` on 16, `restart`, and 0.2 just before | 14.8 and 15.3; 13.8 and 16.1; 13.3 and 13.6 |
| the same with `continue` | 31.7 and 38.8; 39.3 and 36.0; 39.0 and 41.9 |
| `survey --shots 1024` on 64, `restart`, and 0.2 just after | 59.5 and 55.8, with one digest |

At `1b18445`, `model --threads 16 --megabytes 4096` took 34.7, 30.5 and 31.7 s on 4 machines.

## The speed-ups, and their aims

These are speed-ups under `--on-failure restart`, from launch to exit, over the median machine's native time. The machines are virtual, with four cores, and all of one rental.
Native times differed by up to 1.9 times between them.

| Program | On 4 machines | Aim | On 16 | Aim |
|---|---|---|---|---|
| Deepwave's scalar kernel | 1.5; 1.1; 1.4 | | 2.7; 1.9; 2.7 | 6: **missed** |
| `migr`, of OpenSource | 1.4; 1.1; 1.4 | 2: **missed** | 0.5; 0.5; 0.6 | 2.2: **missed** |
| simwave's 3-D kernel | 2.2; 2.0; 2.1 | 1.6 | 2.0; 1.7; 2.5 | 3: **missed** |
| seismic-rtm | 1.4; 1.2; 1.3 | 1.5: **missed** | 0.7; 0.6; 1.0 | 2: **missed** |
| seismic_cpml | 1.1; 1.0; 0.9 | 1.4: **missed** | 1.1; 0.9; 1.0 | 2: **missed** |

Two programs of ours have the habits of those, and `survey` is the imaging job with 20,000 locks.

| Program | On 4 machines | Aim | On 16 | Aim |
|---|---|---|---|---|
| `gradient --shots 512` | 3.2; 2.9; 3.0 | | 7.9; 6.3; 8.1 | 7: two runs of three |
| with `--stack 1` | 2.7; 2.4; 2.6 | | 2.5; 2.3; 2.8 | 5: **missed** |
| `solver` | 1.9; 1.5; 1.6 | 1.6: two of three | 1.6; 1.3; 1.9 | 2.2: **missed** |
| a step of `solver --planes 1600 --side 384`, against one native run | | | 7.4; 6.3; 8.4 | 7: two of three |
| `survey --shots 64`, each against one native run | | | 11.9; 11.9; 11.5 | |

On 64 machines, `gradient --shots 2048 --batch 256` ran 18.3, 15.8 and 17.5 times faster than four native runs of 512 shots would. The aim is 20.
`survey --shots 1024` made 143,000 sections a second there, and sent 1.9 KB for each. Of the acquires that had to ask their node, the slowest 1% waited over 5.4 ms.

With `--nodes 4 --workers-per-node 4` and `restart`, runs at `--link 2ms` and `20ms` give these round trips, for three seeds.

| | Version 0.2 | Now | Aim |
|---|---|---|---|
| a step of `solver --planes 202 --side 96 --steps 120` | 57 | 7.9; 7.3; 7.8 | 12 |
| all of `gradient --shots 32 --batch 16 --samples 350` | 1,050 | 198; 240; 178 | 300 |
| with `--stack 1`, [ten seeds](500-pages-that-follow-a-lock.md#whole-jobs) | | 141 to 213 | 300 |

## Where the time goes

The profile of `gradient` on 64 machines:

| Wall | Lost | Place | Cause |
|---|---|---|---|
| 18.2 s | 11.2 s | the forward region | faults on the records, which are indexed `[time][shot]` |
| 9.3 s | 4.1 s | the backward region | mostly slower machines |
| 3.6 s | 3.6 s | `main` sums 256 images | 853 MB through one link |
| 4.8 s | 4.8 s | all the rest | starting, checkpoints and discards |

- **Rows of a page or two.** Deepwave's first row is the same. A trace shows that the pages are fetched in time. But each row is still a fault that the node must answer, and a claim,
  and a neighbour's claim voids a copy that was fetched ahead. Granting and claiming many rows at once is the next thing to try.
- **Stacking under `critical`.** `migr` and `gradient --stack 1` gain less on 16 machines than on 4. The image visits the threads one after another, at several times the cost of its bytes on each machine.
- **Pages that every node writes.** Each writer sends to all the others, so `solver`'s smallest regions took about 15 ms on 16 machines. seismic-rtm has such a page at each of 6,000 barriers.
  Sending those diffs by way of the owner would make that linear.
- **A serial start.** In an earlier rental seismic_cpml's `main` took 25 s to fill its 4 GB. We have no profile of its steps.

## With faults

Four jobs on 16 machines each, under `restart` with a checkpoint every 5 s, were struck about 20 s after they began.

| Job | Fault | Outcome |
|---|---|---|
| `gradient --shots 512` | `main`'s machine loses power | the native digest |
| with `--stack 1` | a machine is cut off for 15 s | the native digest, in 85 s |
| `survey --shots 256` | a machine loses power | its own check passed, in 60 s |
| `solver` | a machine is paused for 12 s | **it stopped with status 70**: "the kernel has changed on node23" |

The message was true. Three of the 64 machines ran another Linux release, and a thread was to be revived on one of them. A process holds addresses in its kernel's vDSO, so it cannot move there.
The job should place it on a machine like its own, or at least warn at launch. Neither is built.

## Wrong guesses

- **That Deepwave's `free` was slow because the kernel had 3 GB to give back.** It took 5.5 s on 4 machines, and punching a hole of 860 MB takes 0.35 s. The owner reserved room for the bytes of pages that went home without any. `c1c57a3` ended that.
- **That fewer round trips on 4 nodes would carry over to 16.** A step of `solver` fell from 57 to 8, and it still gains nothing from the other twelve machines. The count should have been made on 16 too.
- **That one rental has one kernel.**
