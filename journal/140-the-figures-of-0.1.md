# The figures of version 0.1

This was the account of performance before the [shared image](86-one-image-for-each-node.md). "The present code" in it is `8196928`.
Replication, encryption and the checking of every answer were on in every figure.

## On a cluster

64 virtual machines of four cores and 16 GB, as 256 nodes, with 8,192 workers unless it says otherwise. They are linked by
tunnels that use their own cores: an idle round trip takes 1 to 2 ms, and single paths and whole machines stall now and then.
On every machine:

```
lockclock bench records --layout spread --skew 0.5 --workers 8192 --seconds 30 --warmup 20 --seed S \
    --hosts LIST --host-index I --key-file K --nodes-per-host 4 --json
```

Each run is 30 s, after 1 to 20 s of warm-up, with its own seed, and every answer was right. **Rentals of these machines differ by a factor of two,
and the last five were slow ones.**

### The present code

`8196928`. Only these were run again.

| Sections/s | Aim | Runs | Bytes on the interfaces per changed byte | Acquire p50 / p99, ms |
|---|---|---|---|---|
| `wire_floor udp`, for 6 s, before and after the next row | | 450,000; 422,200 | | 7 (p50) |
| `records`, spread, Zipf 0.5 | 300,000: **missed** | 278,300; 287,100; 279,100 | 4.58 to 4.62 | 9 / 202 to 205 |
| the same, after 60 s of warm-up | | 287,000 | 4.55 | 9 / 201 |
| `scatter` | 200,000: **missed** | 191,700; 187,100; 187,000 | 9.5 to 9.6, with its audit; 5.3 in the window | 10 / 147 to 148 |

That is 0.64 to 0.66 of the floor's mean. Acquirers of `records` received 324 bytes of data a section, and an empty barrier took 14 to 35 ms (aim: 15). Against the runs
below, on a rental with the same floor, `records` gained 4% and `scatter` 12%, by [fewer packets](68-packets-that-say-nothing.md) and [a better build](69-cold-code.md).

### Every workload

These are from one earlier rental of AMD EPYC hosts, at `20f10e1`. The last column is older code
(`3d25339` and `63cd00f`) on fast ones, where the present code has not run.

| Sections/s | Aim | Three runs | Bytes on the interfaces per changed byte | Acquire p50 / p99, ms | Older code, fast rentals |
|---|---|---|---|---|---|
| `wire_floor udp`, for 10 s | | 439,400; 436,200; 439,200 | | 7 (p50) | 694,300 to 718,400 |
| `records`, spread, Zipf 0.5 | 300,000: **missed** | 272,400; 265,500; 272,000 | 4.65 to 4.66 | 9 to 10 / 214 to 218 | 434,500 to 457,800 |
| the same, later, at `8b094aa` | | 283,800 | 4.65 | 9 / 197 | |
| the same, paced at 300,000 | p99 25 ms: **missed** | 256,800; 256,500; 257,200 | 4.8 | p99 14,200; 11,300; 11,100 | p99 864 to 3,326 |
| the same, a barrier every 100 ms | 0.7 of it: **missed** (0.39; 0.42; 0.42) | 106,500; 112,100; 113,200 | 5.7 | 11 to 13 / 50 to 53 | 155,900 to 163,500 |
| packed, Zipf 0.5, with those barriers\* | | 71,900 | 18.0 | 12 / 63 | 125,000 |
| packed, Zipf 0.7 | 200,000: met | 232,300; 231,900; 231,400 | 4.4 | 6 / 412 to 416 | 182,100 to 234,000 |
| packed, Zipf 0.99\* | | 80,900 | 3.9 | 4 / 991 | 79,300 |
| `scatter` | 200,000: **missed** | 165,700; 170,100; 170,600 | 9.5, with its audit | 11 / 153 to 154 | 256,100 to 284,300 |
| `hot`, 500 workers | 3,000: **missed** | 2,360; 2,420; 2,390 | 3.8 | 203 to 207 / 245 to 250 | 3,710 to 4,230 |
| `hot --ring 1M` | | 309 | 26.5 | 1,610 / 1,840 | 645 |

\* These two, and the stencil below, shared the machines with a five-minute run of `hot`.

A little earlier, `4735e15` ran once on another rental with the same floor. It gave 268,300 in the second row, 180,500 at Zipf 0.7,
176,900 on `scatter`, 119,900 with barriers and 2,600 on `hot`. So [the changes in between](67-nothing-else-in-a-turn.md) gained at
Zipf 0.7. They seemed to cost 4 to 11% on the last three, but [side by side on 16 machines](69-cold-code.md#a-regression-that-was-none) they cost nothing.

![The rate on 8 to 64 machines beside the floor, and the rate through a power loss](figures/cluster.png)

- **Bytes** are of whole runs. Within the window, by the nodes' own count with headers, `scatter` takes 5.2 to 5.3 (aim: 8); its closing
  audit writes back, and reads everything. In the second row acquirers received 324 to 325 bytes of data for each 320-byte record (aim: 400).
  Their requests, grants and fetches come to 403 bytes a section in all.
- **`hot`**: the longest waits were 0.29, 0.26 and 0.25 s (aim: 1). In the five-minute run, its nodes and workers had 9,767 MB in all after one
  minute, and 9,798 after five. Sharing the machines, that run made 1,180 sections a second and waited up to 4.1 s.
- **An empty barrier** of all 8,192 workers took **19.5, 31 and 16 ms** in the second row's runs (aim: 15), 14.6 in the third row's, and 16 to 61 in the other
  runs without `--fill`. The older code took 6 to 14 on fast rentals.
- **`stencil`**, 512 workers of 128 MB, so 64 GB: 483, 494 and 483 ms a step, and 3.37, 3.36 and 3.34 wire bytes per halo byte (aim: 3.5).
- **The main job**, `rtm --shots 2` with 8 ranks on 4 machines, was last run here at `975a7a8`: 15.2, 17.0 and 24.4 s.

| Machines, with 128 workers each | sections/s | `wire_floor udp` | share |
|---|---|---|---|
| 8 | 57,200; 56,100; 59,700 | 104,000; 112,400; 106,800 | 0.55; 0.50; 0.56 |
| 16 | 107,300; 108,200; 110,400 | 181,900; 183,900; 181,300 | 0.59; 0.59; 0.61 |
| 32 | 186,300; 182,600; 186,400 | 300,600; 299,500; 299,000 | 0.62; 0.61; 0.62 |
| 64 | 272,400; 265,500; 272,000 | 439,400; 436,200; 439,200 | 0.62; 0.61; 0.62 |

The three smaller sizes ran at the same time, on different machines.

### A machine loses power

The second row with `--fill --on-failure continue`, at `8b094aa`, so that 64 GB are stored, and read back at the end.

| rate before | back to 90% (aim: 3 s) | copies restored (aim: 30 s) | the audit |
|---|---|---|---|
| 233,500 | 2.0 s | within 5 s | right |
| 242,700 | 2.1 s | within 5 s | right |
| 241,500 | 2.0 s | within 5 s | right |

No other machine was dropped. At `71a5012` one such run lost three living machines and failed its audit:
[the journal](66-flooded-is-not-dead.md) has the causes, as far as they are known.

### What stands in the way

- **The rate: the processors.** At 245,000 a second the median machine was 91% busy. The 256 cores come to 0.58 ms for
  each section of the floor, and to 0.95 for each of lockclock's, with its own work and extra packets. [Its profile](67-nothing-else-in-a-turn.md#what-is-left) is
  flat. At the present share of 0.65, 300,000 needs a floor of 462,000. TCP, [a shorter way to "saved"](05-rivals-on-the-wire.md), spinning,
  fewer workers and [discarding pages early](69-cold-code.md) were tried.
- **`scatter`** must also fetch a page in every section, and sometimes the lock's bytes on it: seven to nine messages where the floor
  has five. [Pushing the bytes](05-rivals-on-the-wire.md) instead was slower.
- **`hot`: the hop.** The token visits 64 machines in a round, and four nodes on each. A lock with one waiter on each node moved 1,045 times a
  second on an idle network, and `hot` has two.
- **The 99th percentile.** Paced above what the hosts can do, workers fall ever further behind. Even at 200,000, for 10 s, it was 2.5 s. At 300,000 the
  five busiest locks have more than 1% of all sections, and must each move 476 to 1,065 times a second, while the median grant, of two hops, takes 9 ms. Ordering the
  line by machine, more or fewer turns, spinning, binding, holding unlocks back ([journal 04](04-busy-locks.md)) and
  [detours](08-detours.md) were all tried. On 16 machines at 80,000 a second, with as busy a lock, it was 12 to 17 ms.
- **Barriers.** Each takes 84 to 99 ms, although nearly nothing is written back ([journal 06](06-loans.md)): it waits for the last
  section in the busiest lock's line. That lock has one section in 280, so 0.7 of the rate would be 67 of them in each period, one after another and
  mostly a hop apart. Even an idle network would take 64 ms for that, beside 16 or more for an empty barrier and 12 for the last unlock.

## On one machine

A virtual machine with 32 Intel Xeon cores and 128 GB, Linux 7.3.

### Against the baseline

`8196928` and [`8071eb1`](01-baseline.md) in turn, on another machine with 32 AMD EPYC cores and no other work. The lock runs lasted 5 s, on 8 nodes. In the present code's first two turns,
the host kept that machine's cores waiting for 8 and 10 s. The last two columns are a quieter series at `0511c48`, which differs only in how threads make system calls.

| | present | baseline | `0511c48` | baseline |
|---|---|---|---|---|
| the main job: `rtm --shots 8`, 8 ranks on 4 nodes, seconds | 3.85; 3.95; 2.96 | 19.1; 18.9; 18.1 | 3.79; 3.15; 2.95 | 17.5; 17.2; 16.9 |
| the same with `--on-failure continue` | 4.14; 4.21; 3.04 | 19.5; 18.0; 17.6 | 3.05; 4.02; 3.01 | 16.8; 17.5; 17.5 |
| eight native threads, just after those | 2.93; 2.85; 2.08 | 2.86; 3.04; 2.36 | 2.45; 2.21; 2.03 | 2.51; 2.21; 2.59 |
| `records`, 64 workers, sections/s | 112,300; 118,500; 136,500 | 68,900; 70,300; 72,100 | 128,800; 135,500; 129,600 | 72,300; 76,700; 72,300 |
| the same at Zipf 0.99 | 99,600; 89,400; 125,500 | 47,600; 50,200; 48,200 | 122,800; 134,400; 126,600 | 51,100; 54,400; 55,600 |
| `hot` | 7,720; 7,800; 8,120 | 4,010; 4,230; 4,370 | 8,040; 8,200; 8,690 | 4,700; 4,360; 4,510 |

Turn by turn, the main job takes **1.3 to 1.4 times as long as native** (1.4 to 1.6 in the other series), and about a fifth as long as the baseline. All made the same image.

### Critical sections

`benchmarks/compare.py --seconds 3 uniform zipf hot` at `8196928`, with the machine nearly idle. Sections a second,
in [three turns](figures/rivals.jsonl), with no warm-up. Redis has 12 primaries, each with a replica (one pair for the one lock); a list
holds each record as its token, and `WAIT 1` ends each section.

| | 20,000 locks, uniform, 64 workers | Zipf 0.99, 64 workers | one lock, 500 workers |
|---|---|---|---|
| lockclock, 8 nodes | 177,900; 193,400; 183,800 | 175,400; 156,200; 153,400 | 23,500; 24,400; 28,200 |
| Redis 7.0.15, with replicas | 111,700; 100,600; 103,600 | 61,600; 63,800; 61,800 | 7,300; 7,700; 8,400 |
| Open MPI 4.1.4, one-sided locks over TCP, nothing replicated | 135,100; 115,000; 131,800 | 41,100; 37,400; 41,800 | 1,730; 970; 1,970 |
| etcd 3.4.23, three members, on disk, through its JSON gateway | 3,550; 3,330; 3,090 | 1,160; 1,090; 1,410 | 163; 179; 172 |
| `wire_floor udp` | 330,500; 344,000; 316,700 |  |  |
| lockclock against Redis, by medians | 1.77 (aim: 1.5) | 2.5 (aim: ahead) | 3.2 (aim: 2) |
| lockclock against the floor | 0.56 (aim: 0.4) | | |
| its acquire p50 / p99 in the median run, ms | 0.13 / 0.39 | 0.13 / 1.8 | 18 / 68 |
| its wire bytes per changed byte | 3.7 | 3.6 | 0.15 |

![Medians as bars and runs as dots](figures/rivals.png)

Turn by turn, the shares of the floor are 0.54, 0.56 and 0.58. Three series on earlier code gave 0.42 to 0.48, at 1.56 to 1.70 times Redis.

All four aims are met in every turn, but rates on this machine drift. What limits it is the eight event loops,
which in an earlier profile spent about 40 µs on a section, two fifths of it in the kernel. Unlike Redis, lockclock encrypts its traffic, and frees
the lock of a holder that dies. MPI's 500 ranks poll, on 32 cores, which is not how it is meant to be run.

These rates are partly bought with spare cores: waiting workers take turns on them instead of sleeping, so the first two
columns keep all 32 busy ([the journal](56-taking-turns.md)). Where there are none, as for 4 nodes and 128 workers on
four cores (`records --layout spread --skew 0.5`), three runs of 2 s at `0a59625` gave 72,400, 72,600 and 70,200
([the journal](57-one-layout.md)).

### The main job

`examples/rtm.c` with 8 workers on 4 nodes, until its image is written: `benchmarks/compare.py rtm` at `8196928`, taking turns. All gave
the same image.

| | seconds | times native, by medians |
|---|---|---|
| 8 native threads | 5.96, 8.63, 5.66 | |
| lockclock, ranks | 7.24, 7.67, 7.09 | 1.2 |
| lockclock, the threads program | 7.06, 8.16, 6.75 | 1.2 |

Series on earlier code gave 1.3 to 1.6, and the baseline took 30 to 33 s. The four nodes each spin on a core of their own besides.

Each team meets as a *circle*, in two hops ([the journal](64-circles.md)). What that left, from the later arrival
to the later departure, beside a step that computes for 200 µs:

| mean time of a barrier, µs | native threads | lockclock |
|---|---|---|
| a team's first shot | 38 | 138, 155 |
| later shots | 31 | 58, 61 |

Two hops are the least in which a halo can be on two machines before its writer goes on. The ordinary barrier has eight. It serves
every step of a job with `--data`, of a team on more than four nodes, or while some node keeps using locks.

The first shot was slow because the wave kept reaching pages that had yet to become exclusive. Since `5a6c6e1`
[they are so before it comes](70-silent-stores.md), and its barriers cost about what later shots' do. Median seconds,
in turn on 24 cores, beside other work:

| | native threads | `9aaa57b` | `5a6c6e1` | times native |
|---|---|---|---|---|
| 24 shots, three runs | 6.68 | 8.45 | 7.40 | 1.1 |
| 8 shots, eight runs | 3.06 | 4.30 | 3.86 | 1.3 |
| one team of eight on 8 nodes, four times the width | 2.51 | 3.71 | 3.00 | 1.2 |

### The stencil

`benchmarks/compare.py stencil`: 8 workers of 128 MB each, on 8 nodes. The median step in milliseconds. The machine's host is shared, and it shows.

| | `8196928` | times native | aim | `1763d5f`, on the idle EPYC machine | times native |
|---|---|---|---|---|---|
| native threads | 40, 39, 78 | | | 92, 78, 100 | |
| lockclock | 92, 57, 76 | 1.9 | 1.3 | 102, 105, 116 | 1.15 |
| with 1,000 sections a second in each worker | 143, 154 | 3.7 | 1.6 | 225, 203, 214 | 2.3 |

**Both aims are missed** here; earlier series gave 1.7 to 2.1, and 3.2 to 3.5. (The series ran out of time before its last run, and the native
program was still built without link-time optimisation.) The first is met only where the computation itself is slow.
The wire carries 3.01 to 3.07 bytes for each byte of halo, and 3.2 to 3.4 with the sections.

- **Half of the halo cannot be hidden.** It is the last thing written and the first thing read, and must be on two
  machines in between. No worker computes for about 5.5 ms of each step, and for up to 12 when all finish together.
  The other half leaves while the step computes ([how](60-halos-ahead.md)).
- **This machine slows down as more of its cores work.** Native takes 89 to 92 ms a step with 16 threads of 128 MB each, and
  as little as 34 with 8. Each node works for about a third as long as its worker, mostly on
  [copies, sealing and TCP](61-parcels.md). Single workers then drop to half speed, and every barrier waits for the slowest.
- **Sections run in the stepping thread.** At about 0.2 ms each they take a fifth of its time, and they all but stop for the 10 ms
  in which the nodes carry the early halo. That [adds up](62-sections-in-a-stencil.md) to about 1.9 times native even
  with no slow core.

Filling the slabs and the first 12 steps, before pages have become exclusive, take 3.5 to 6.2 s and are not in these figures.

### Memory

These ran on a saturated machine, which does not matter for sizes. `benchmarks/watch.py` measured them.

- **One hot lock**, 500 workers, 120 s, before nodes [touched their pages ahead](58-fresh-huge-pages.md): the largest node stayed at 20.4 MB from the 15th second on.
- **One worker roaming over 64 GB** (`scatter --workers 1 --nodes 8`, 40 s, 130,000 to 150,000 places) grows to 694 MB. With
  `--cache 64M`, the worker, its page tables and its node together take 56, 60 and 57 MB more than with nothing cached, in three runs of
  150 s. Packed `records` over 300,000 locks takes 54, 56 and 53 MB, and spread `records` 47, 49 and 48. One run of each at `8b094aa`, for 120 s,
  took at most 50, 58 and 55. `scatter` sends
  5.9 wire bytes for each changed byte instead of 3.6 ([the journal](54-forgetting.md)).
