# Sixty-four machines, for the release

## The questions

One machine of 32 cores has neither the memory, the cores nor the links to answer these.

1. Do `survey --shots 1024` and `gradient --shots 2048 --batch 256` gain 48 and 32 times on 64 machines, by default? Does `survey` keep its digest when a machine dies?
2. Does the job of 63 GB lose a whole rack and give the right digest? How long does it stall, and how much work is lost?
3. With link-time optimisation, what rate of saved sections holds for three minutes with a slowest 1% under 100 ms, beside the bare messages' rate?

## The method

`4c648d84`, built for release, with no option but `--racks`, on one rental of 64 virtual machines of four cores and 16 GB, at least 2 ms apart. Times are from launch to exit. Every run is here, every answer was right, and no machine was replaced.
On average 3 to 11% of the time was stolen. In each run a few machines lost 20 to 55%, and not always the same ones.

A survey's digest is a sum over its shots. So each machine first ran 16 of the 1,024 natively, which gave both its speed and the native digest, `ee5c14e10463a40d`. A shot took 2.0 s on the fastest machine, 3.7 on the median and 8.6 on the slowest.
Half an hour later the median was 3.3. The machines' speeds add up to 66 medians. `gradient`'s native digest is from a whole run elsewhere.

## Speed-ups

| Program | Native, s | Jobs, s | Speed-up | Aim | Limit |
|---|---|---|---|---|---|
| `survey --threads 256 --shots 1024` | 3,810; later 3,410 | 99.7; later 86.1 | **38; 40** | 48 | 65 |
| `gradient --shots 2048 --batch 256` | 860 | 60.4, 51.9, 47.6 | **14, 17, 18** | 32 | 40 |

**Both aims are missed.** `gradient`'s native time is 64 times that of 32 shots, which counts their first touches too often, so its speed-ups are upper bounds. Its loops are `static`, so its limit is the slowest machine's pace.

Its second run had `--profile`. Threads computed for 28% of the time, and **waited for slower machines for 36%.** Faults took 27%: of the 52 s, `main` spent 4.4 alone on fetching the threads' images, and 2.7 on giving freed memory back.
The profile's advice said that no machine was slow, though the one that it waited for had 44% of its time stolen. It counted only waits for a core, and now counts stolen time too.
The first run drained three starved machines after 36 s, which stopped it for 6 s. It was the slowest of the three: that drain came too late to pay.

## Failures

Each was a loss of power. Five seconds of a stall are the failure timeout.

| Job | Lost | Stall | Work lost | In all | Digest |
|---|---|---|---|---|---|
| `survey --shots 1024` | one machine, after 58 s | 7 s | 14 s | 136 s | the native one |
| `survey --shots 2048 --area 7000`, `--racks 8` | `main`'s rack of eight, after 241 s | 16 s | 17 s | 325 s | `9946a5e8eb58e836`, as before |

**The large job's first checkpoint was whole only after 234 s.** It began after 50, while `main` filled the model, and its [draft](2881-drafts.md) ran for 173 s. It carried 38 GB, and paused the job for 3.3 s. `main`'s machine had a fifth of its time stolen.
So through nearly all the shots a failure would have cost the whole run, and the rack was lost only as `main` summed the image. The job went back to the last shots. Why the draft was so slow was not measured. Later checkpoints took about a second.

## Saved sections

`bench records --layout spread --skew 0.5 --on-failure continue`, with one node to a machine, after 25 s of unpaced warming. `wire_floor` ran by UDP, for 8 s, within a minute or two. A paced wait counts from the arrival.

| Pace | Workers | For, s | A second | Median wait | Slowest 1% | Longest | `wire_floor` |
|---|---|---|---|---|---|---|---|
| none | 2,048 | 15 | 168,000 | 3.5 ms | 65 ms | 1.0 s | 159,000 a second |
| none | 4,096 | 15 | **212,000** | 4.3 ms | 156 ms | 2.1 s | 226,000 and 279,000, later 318,000; 294,000 with 8,192 workers |
| 205,000, which was 70% of the best floor | 4,096 | 180 | 205,000 | 5.1 ms | **7.7 s** | 19 s | slowest 1% at that pace: 34 ms |
| 70,000 | 4,096 | 15 | 70,000 | 2.0 ms | 26 ms | 1.9 s | 15 ms |
| 120,000 | 4,096 | 180 | 120,000 | 2.5 ms | **193 ms** | 11 s | 51 ms |
| 80,000 | 4,096 | 180 | 80,000 | 2.2 ms | **78 ms** | 4.1 s | not run |

**The aim is missed:** the slowest 1% stays under 100 ms at 80,000 a second, and not at 70% of the floor. We had expected 120,000 to hold, from the short run at 70,000.
As [before](2922-saved-sections-on-real-machines.md), the tail is the backlog of starved machines' own workers. At 120,000 the median machine's slowest 1% was 27 ms, and two machines' 5 and 9 s.

[The last rental](2922-saved-sections-on-real-machines.md) made 125,000 unpaced, and missed 100 ms at 40,000. But its floor was 95,000 where this one's is 159,000, so the gain is the rental's, and none can be credited to link-time optimisation.
