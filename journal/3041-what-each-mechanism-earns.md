# What each mechanism earns

This table stood in the architecture until the manual was cut to 25,000 words. Its runs are of earlier releases, so it belongs here.
The rules for rare cases went to a README in the crate that keeps them, where whoever changes that code meets them; the job itself explains each to a user who strikes it.

## Mechanisms

An optimisation stays only if a promise needs it, or if without it a program that the README recommends is 10% slower or sends a quarter more.
Each row links to the entry of the journal that has its runs, which were made under `auto`, before 0.3.1. [The journal](README.md#designs-that-were-replaced) names those that were removed.

| Mechanism | Regimes | Without it |
|---|---|---|
| Tokens that stay | all | `survey --run-ahead` waits for four times as many round trips ([202](202-which-lock-mechanisms-stay.md)) |
| Debts and bindings | all, under `release` | spread `records` waits for 3.4 times as many round trips, and sends nearly three times the packets ([2710](2710-debts-and-bindings.md)) |
| Guessed tokens | all | `survey` under `restart` is 24% slower on 4 machines ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Biases | `RunAhead` | `survey --passes 10` is 11% slower on 4 machines, and a loop over private mutexes takes twice as long ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Large sections | `RunAhead` | `migr` took 50 to 58 s on 16 machines, where it takes 17 to 29 ([500](500-pages-that-follow-a-lock.md)) |
| Copies between sections | `Stop`, `RunAhead` | a section of `survey --passes 10` takes a quarter more processor time ([202](202-which-lock-mechanisms-stay.md)) |
| Witnesses | `continue`, with two copies in memory | `survey` is 37% slower on 8 machines ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Predicted pages | all | spread `records` makes 24% fewer sections ([202](202-which-lock-mechanisms-stay.md)) |
| Lazy grants | all | `scatter` sends 47% more on 16 nodes ([202](202-which-lock-mechanisms-stay.md)) |
| The pool of a lock's queue | all | `hot` makes 41% fewer sections, with two nodes to a machine ([202](202-which-lock-mechanisms-stay.md)) |
| Saving at the end of a visit | `Stop`, `OutliveWorkers` | `hot` sends a third more ([202](202-which-lock-mechanisms-stay.md)) |
| Waking waiters ahead | all | `hot` made half as many sections on a machine with cores to spare, and is no slower on one of four ([180](180-sections-again.md)) |
| Bypasses | all | `scatter` makes 17% fewer sections on one machine, within wide noise ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Publishing what many locks would repeat | all | a table that is written under 256 mutexes sends 100 times as much ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Pages that several nodes write | all | a step of `solver` waited for 57 round trips, where it then waited for 21 ([320](320-pages-that-several-nodes-write.md)) |
| Subscriptions | all | a step of `solver` takes 3 times as long, 20 ms apart ([320](320-pages-that-several-nodes-write.md#subscriptions)) |
| The predictor | all | each of 2,000 pages in a row is a fault that waits, where 8 do ([321](321-one-predictor.md)) |
| Whole blocks for scattered loads | all | XSBench takes 3.8 times as long, 2 ms apart ([660](660-a-scan-and-a-table.md)) |
| Meshes | not `OutliveWorkers` | `solver` is a third slower on 16 machines ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Serial phases | the same | `solver` is 29% slower there, and sends 2.7 times as many packets ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Seats | all, but not with `--data` | `survey --run-ahead` takes 3 times as long, 2 ms apart ([290](290-which-mechanisms-stay.md)) |
| Scratch memory | `OutliveWorkers` | `survey` with `continue` sends half as much again ([291](291-marked-scratch.md)) |
| Teams' priorities | all, where teams share cores | `survey` with `continue` and four threads to a core is 6% slower, and nears a fifth slower than in version 0.2 ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Discards | all, but not for ranks | Deepwave sends 6 times as much ([305](305-dead-memory.md)), and takes a fifth longer if the pages are not fetched again at once ([483](483-shots-on-real-machines.md#what-went-again)) |
| Blank pages | all | reading 3 GB that nobody has written takes 3 GB ([306](306-blank-pages.md)) |
| Relays | all | the first node of `model --run-ahead` sends 7 times as much to 7 others ([290](290-which-mechanisms-stay.md)) |
| Notices that leave together | all, among more than 17 nodes | `records` with barriers sends 32 times as many packets again on 128 nodes, and a barrier takes a third longer ([631](631-notices-that-leave-together.md)) |
| Detours | all | a fault test fails: one path that stays cut holds the workers up until a healthy machine is dropped ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Runs of atomics | all with OpenMP | Devito's kernel with eight sources takes 2.7 times as long, 2 ms apart ([216](216-which-helps-for-atomics-stay.md)) |
| Blocks for short `dynamic` loops | the same | that kernel takes 3 times as long, and the job sends 5 times as much ([216](216-which-helps-for-atomics-stay.md)) |
| Keeping an atomic's lock | all | a floating-point reduction that takes the lock is 7 times slower, and spin locks lose updates ([216](216-which-helps-for-atomics-stay.md)) |
| `main` takes no real lock while it is single-threaded | all | the Devito example does not end in 100 s, where it takes 8 ([242](242-what-preloads-shortcuts-earn.md)) |
| A gap below an OpenMP leader's frames | all | `solver` sends 18% more, and its median is 14% slower, within wide noise ([242](242-what-preloads-shortcuts-earn.md)) |
| A thread is told where the atomics are | all | each C++ thread starts 20 ms later ([422](422-preloads-shortcuts-again.md)) |
| Loans of the random generators | all | a Monte Carlo tutorial does not end in 45 s, where it takes under 2 ([422](422-preloads-shortcuts-again.md), [830](830-libcs-state.md)) |

## The speed-ups of 0.3.0

Programs that deal long tasks to threads gain most. Solvers that meet at thousands of barriers gain little beyond 4 machines. A program that nobody has looked at will most likely lose,
as the rows marked "first try" show.

Each cell has the speed-up of the median run, and then every run's seconds from launch to exit. The rival is the same binary, natively, on the median machine of the same rental.
The machines are virtual, with four cores and 16 GB, about 2 ms of round trip and 200 MB/s apart. There is one thread to a core, encryption is on, and every run that ended gave the right answer.
All but the first tries are of release 0.3.0, in one rental ([the journal](680-the-release-on-real-machines.md)). They were made just before its last mends, which no job here reaches.
The same program took up to 1.8 times as long on one of those machines as on another.

| Program | Input | Mode | Native, s | 4 machines | 16 machines | 64 machines | First row of the profile |
|---|---|---|---|---|---|---|---|
| survey (ours) | 64 shots | `restart` | 135.6 | **4.2×** (32.2; 30.3; 33.2 s) |  |  |  |
| survey (ours) | 256 shots | `restart` | 542.4 |  | **13×** (40.4; 41.7; 38.7 s) |  |  |
| survey (ours) | 1,024 shots | `restart` | 2169.6 |  |  | **39×** (52.2; 55.1; 58.8 s) |  |
| gradient (ours) | 512 shots | `restart` | 109.1 | **2.9×** (38.2; 36.6; 40.2 s) | **5.7×** (19.1; 22.3; 15.6 s) |  |  |
| gradient (ours) | 2,048 shots | `restart` | 436.4 |  |  | **17×** (32.3; 25.9; 26.2 s) | on 64, faults on the traces, in the forward region |
| solver (ours) | its defaults | `restart` | 27.6 | **1.8×** (15.9; 15.7; 15.7 s) | **1.2×** (22.2; 27.8; 16.4 s) |  |  |
| Deepwave (tuned for) | 2 batches of 64 shots, 160 × 420, 800 steps | `restart` | 10.8 | **1.7×** (7.4; 6.3; 6.2 s) | **2.5×** (4.3; 5.4; 4.3 s) |  |  |
| migr (tuned for) | 10 shots, an image of 1,500 × 800 | `restart` | 23.4 | **1.6×** (13.7; 17.8; 15.0 s) | **1.1×** (21.6; 20.8; 22.8 s) |  |  |
| simwave (tuned for) | 520 × 256 × 256, 180 steps | `restart` | 33.3 | **2.0×** (19.1; 16.5; 15.6 s) | **1.5×** (22.0; 30.3; 20.5 s) |  |  |
| seismic-rtm (tuned for) | 4,000 × 2,052, 6,000 steps | `restart` | 35.9 | **0.93×** (38.8; 33.2; 38.4 s) | **0.51×** (70.8; 79.6; 54.4 s) |  |  |
| seismic_cpml (tuned for) | 3-D, NY = 321, 100 steps | `restart` | 83.7 | **1.5×** (53.6; 66.2; 57.5 s) | **1.2×** (71.8; 82.4; 72.4 s) |  |  |
| XSBench (tuned for) | 5.6 GB, a million particles | `restart` | 50.0 | **0.64×** (78.2; 67.2; 79.8 s) | **0.51×** (138.9; 75.5; 97.5 s) |  |  |
| Devito (tried before) | 512 × 384 × 384, 280 steps | `restart` | 37.0 | **0.68×** (54.1; 51.8; 56.5 s) | **0.42×** (89.1; 87.4; 75.8 s) |  |  |
| fdelmodc (tried before) | 4,801 × 3,201, 0.42 s | `restart` | 32.8 | **0.33×** (61.0; 106.5; 100.5 s) | **under 0.17×** (over 200; over 200; 157.2 s) |  |  |
| axitra (tried before) | 1,156 stations | `restart` | 42.8 | **1.1×** (33.4; 44.3; 38.7 s) | **0.29×** (148.1; 146.0; 119.8 s) |  |  |
| axitra (first try) | 1,156 stations | `restart` | 36.3 | **1.4×** (26.0 s) | **0.52×** (69.5 s) |  | on 4, a `critical` in its inner loop |
| XSBench (first try) | 5.6 GB, a million particles | `restart` | 46.4 | **under 0.31×** (over 150 s) | **0.37×** (127.0 s) |  | on 4, faults on a table that `main` has filled |
| LULESH (first try) | 90³, 13 cycles | `restart` | 3.8 | **0.068×** (55.8 s) | **under 0.055×** (over 70 s) |  | on 4, barriers after 0.1 ms of work |

`survey`, `gradient` and `solver` are [ours](../benchmarks). The first stacks a seismic image under 20,000 locks, and the other two have the habits of the public codes. The native times of `survey`, and of 2,048 shots of `gradient`, are
multiples of a shorter job's. The others are unchanged: the scalar kernel of [Deepwave](https://github.com/ar4/deepwave) and the 3-D kernel of [simwave](https://github.com/HPCSys-Lab/simwave), each called from C;
`migr` of [OpenSource](https://github.com/JanThorbecke/OpenSource); [seismic-rtm](https://github.com/psiegl/seismic-rtm), with `--count-main`; and [seismic_cpml](https://github.com/geodynamics/seismic_cpml).

The first tries were chosen before we had read them, and each ran once ([the journal](640-programs-that-nobody-tuned-for.md)). In a slower rental axitra did not gain on 4 machines either.
The fourth, SPECFEM3D, has no row: it makes 7.8 million `omp atomic` updates in a step of 45 ms, and had not ended its first after 25 s.

Three things limit the programs that do gain.

- **A barrier waits for the slowest machine.** Among 16 of these, its bare datagrams took 3.8 to 5.6 ms. In a rental where they took under 2, an earlier build ran simwave 3.3 times as fast on 16. seismic-rtm has 6,000 barriers, and seismic_cpml 7,100.
- **What `main` fills or sums crosses one link.** That, the launch and the slowest machine allow Deepwave about 6 times on 16.
- **An image that is added up under `critical` visits every machine in turn,** in about 50 ms each for `migr`'s 5 MB.

## What does each mode cost?

`restart` is the fastest mode that survives a failure, since its unlocks do not wait. In the default mode and with `continue`, each waits for a second copy.

| `survey --shots 64` on 16 machines | Seconds |
|---|---|
| `restart` | 13.9; 12.0; 13.2 |
| `stop`, the default | 48.6; 66.4; 47.4 |
| `continue`, with the wavefields marked as scratch | 32.1; 36.5; 28.9 |

## What does a large job cost, and a failure?

`survey --area 7000 --shots 2048` allocates 62 GB. These are single runs of a build before the release, on 32 machines, under `restart`, and all gave one digest ([the journal](442-the-full-size.md)).

| | Seconds |
|---|---|
| with no checkpoint | 287 |
| with one every 85 s | 314 |
| the same, losing `main`'s machine and later another | 405 |

The first checkpoint stopped the job for 17 s, and each later one for under 2.

## How many critical sections a second?

Each section of `records` rewrites 320 bytes under one of 20,000 locks, and is on two machines when its unlock returns. The mode is `continue` ([the journal](680-the-release-on-real-machines.md#the-peak)).

| | Sections a second | Beside it |
|---|---|---|
| 64 machines as 256 nodes, 8,192 workers, after 42 s of warming | 328,600; 342,900; 360,500 | The same messages with no work: 364,000 to 462,000 |
| One machine of 32 cores, 64 workers ([runs](670-the-release-against-earlier-commits.md)) | 128,000 to 149,000 | Redis with a replica: 85,000 to 91,000 |

At that peak the median acquire took 6 to 7 ms, and the slowest 1% over 157 ms. It sent 4.4 bytes for each that it changed.

**Do not plan to run near the peak.** When sections arrived at 248,000 a second, evenly over the machines, the slowest 1% waited 11 to 25 s. With a share for each machine by its speed, they waited 0.9 s.
A loss of power at that rate lost no saved write. A sixth of its backlog was left after 5 s.
