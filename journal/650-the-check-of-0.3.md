# The independent check of 0.3

The promises were checked once more from outside, from the documents alone. Since [330](330-the-third-independent-check.md) the system had gained pages that
follow a lock, subscriptions, eviction under `restart`, moves between kernels and a standard input that can be rewound.

**Four violations were found: a wrong answer, a livelock, a stall and a stale read of a mapped file.** All four are mended. 0.2 has the fourth too.
The last run checked **`a04797e7`**, the release's last change to the system, and nothing failed.

## What was run

The one machine had 32 cores, and a load of 40 to 470 from all the work on it. Every round had fresh seeds.

| Build | Run | Checks | Failed |
|---|---|---|---|
| `quick`, `a22066f7` to `4a0caa5e` | The full round, in three parts | 2,488 | 0 |
| | `rereads`, on its first day | 5 | 3: bug 1 |
| | Random programs, with killed and stalled processes | over 3,000 | 6 hangs: bug 2. One more was stopped at 120 s, and ended rightly in 138 s when it was given longer |
| | Eight jobs of the series, on 12 real machines | 8 | 1: our script gave `--resume` other arguments, and was rightly refused |
| `release`, `29731e4e` | The full round | 2,453 | 1, which was not lockclock's (below) |
| | Random programs, with 696 killed processes | 973 | 0 |
| | The brief series, on 64 real machines | 15 | 1: bug 3 |
| `release`, `1ec45efb` | The full round | 2,453 | 2: **bug 4**, and an error of ours (below) |
| | Random programs, with 426 killed processes | 515 | 0 |
| | The loss of `main`'s machine among 64 commands on one machine | 3 | 0 |
| | The brief series, on 64 real machines, with the same timetable | 15 | 0 |
| `release`, **`a04797e7`** | The full round | 2,453 | 0 |
| | Bug 4's runs, for 30 or 90 s. Ten of them also ran on `1ec45efb`, where three failed | 22 | 0 |
| | The brief series, on 64 real machines, with the same timetable. `peak` made 12,632,719 sections, up to 295,826 in a second | 15 | 0 |

The last full round had 1.7 million sections, 513,000 barriers, 615 restarts, 984 rejoins and 93 blackouts. That on `1ec45efb` had 1.5 million sections, 563,000 barriers, 612 restarts, 996 rejoins, and 93 blackouts after which one disk was empty, old or damaged.

On `29731e4e`, in `halos-one-node-storm`, a paused launcher died of SIGHUP. The shell that had started the round ended at that moment, and a paused `sleep` dies in the same way
with no lockclock about. The check was run once more with the same seed, and passed.

On `1ec45efb`, `couriers-stop-fatal` waited in vain for its job to end. Its seed had chosen to kill a machine that ran no worker, so the job
[rightly went on](../docs/reference/FAILURES.md), and all eight workers' records kept growing. The last fault now strikes a machine that has a worker. With that change and the same seeds, all 134 checks that end in such a fault passed. A second reader found it as strict as before.

| `1ec45efb` on 64 machines | Mode | Faults | Checked |
|---|---|---|---|
| `peak`, 8,192 ranks | `continue` | kill, cut, pause, loss of power, a worker's death | 13,239,045 sections, up to 316,643 in a second |
| `peak`, 1,024 ranks whose locks stay at their node | `continue` | kill, cut | 5,323,897 sections, up to 297,222 in a second |
| `peak`, 1,024 ranks, three runs | `continue`, `--data` | loss of power, kill, two blackouts, an empty disk and an old one | 5,708,867 sections |
| `chains`, 256 ranks | `continue` | kill, cut, pause | 1,051,142 reads |
| `regions` and `mosaics`, 256 threads | `stop` | a short pause | 160 regions; 632 changes |
| `rumours`, 248 ranks | `stop` | a short pause, and a kill | the job ended with an error |
| `mosaics`, 256 threads | `--run-ahead` | two short pauses, two short cuts | 1,855 changes, 143 wipes |
| `stacks`, 64 threads | `--run-ahead` | a short pause, and a kill | the job ended with an error |
| `mosaics`, 256 OpenMP threads | `restart` | `main`'s machine killed; cut, pause, loss of power | 894 changes, four restarts |
| `crew`, 256 threads, two runs | `restart`, `--data` | kill; a blackout and an empty disk | 51 steps, each printed once |
| `rumours`, 248 threads | `restart` | `main`'s machine killed; cut, pause, loss of power | 160,486 letters, four restarts |

On `29731e4e` the first two jobs had reached 322,349 and 361,363 sections in a second. `crew` had made only 14 steps, and `rumours` under `restart` had stopped, both by bug 3.

## The promises

[Entry 130](130-the-second-independent-check.md#the-promises) names the scene for each smaller rule. What is in bold is new. Every client has a self-test that makes it fail, and all those passed.

| Promise | Checked by | Result |
|---|---|---|
| 1. A saved write outlives any one machine | `ledger`, `peak`, `atlas`, witnesses; kills, cuts, pauses | held |
| 2. An acquirer sees every saved write, in order and whole, in every mode | the same; `stacks` and **`mosaics`** for sections of megabytes | held |
| 3. A dead holder's section is discarded | the same, with faults aimed at holders; scenes | held |
| 4. A barrier of all shows all that was saved | `ledger`, `peak`, `halos`; scenes | held |
| 5. An acquire never serves stale data | splits and one-way cuts | held |
| A machine that returns with an old, empty or damaged disk catches up; `--resume` | rejoins, reboots and blackouts, for ranks and under `restart` | held |
| Neighbours, nested locks, after unlock, changing lock | `ledger`, `sweeps`, `stacks`, **`mosaics`**; scenes | held |
| No wake-up is lost; hand-made barriers and queues | `parcels`, `gates`, `turns` | held |
| `free` in a section | `parcels`, `stacks`, **`mosaics`**; scenes | held |
| Each publication passes on all that was written or shown; inner publishing mutexes; each `--consistency` | `rumours`, `chains`, **`mosaics`**; scenes | held |
| Under `auto` a plain mutex passes on unlocked writes | `batons`, **`mosaics`** | held |
| Pages that several machines write, or rewrite with the same values | `quilts`, `ripples`, `gathers`, **`mosaics`** | held |
| Freed and discarded memory comes back as zeroes | `slates`, `quilts`, `gathers`; **`mosaics`** with `realloc`, `mremap` and `MADV_DONTNEED` in sections | held; bug 0 came before |
| A team sees what happened before, through a death too | `relay`, `rumours`, `chains`; **two scenes** whose teams take no lock, since [a death now has no round](630-a-death-without-a-round.md) | held |
| Published bytes are on two machines; only marked pages may be lost, and never read as old | `halos`, `flood`, `stills`, `quilts` | held |
| An unlock in doubt; an early look; a holder that is cut off | `atlas`, `peak`; scenes | held |
| More failures than copies stop the job | witnesses; relapses | held |
| `stop` and `--run-ahead`: a death ends the job, and is named | 133 lasting faults of seven kinds | held |
| `continue`: `EOWNERDEAD`, and only after `lockclock_handles_deaths()` | scenes; threads clients | held |
| A fault shorter than the timeout costs nobody | storms, choked links, cramped cores | held |
| `restart`: any machine may die; output and files are as from one run; SIGTERM | nearly every client; relapses | **bug 3** on 64 machines, and then held |
| `restart`: standard input goes on from the checkpoint, and a file can be rewound | **`rereads`**, by descriptor and by stream; once with 288 MB | **bug 1**, and then held |
| `restart`: kernels may differ | **four clients** on machines that claim three releases | held; the kernel was really the same |
| `--cache` and `--keep-free` change no answer, under `restart` too | spills; the imaging clients; random programs | **bug 2**, and then held |
| Atomics, fences, futexes; a load that sees a sequentially consistent store | `chores`, **`mosaics`**; scenes | held |
| OpenMP | `crew`, `regions`, `ripples`, `gathers`, **`mosaics`**; libgomp's tests | held |
| Descriptors, streams, mappings, signals, children, settings | `chores`, `folios`, `scribes`, `couriers`, `drawers` | **bug 4** for mapped files under `continue`, and then held |
| The header, the command's statuses, reports and refusals; sealing | `command.py`, `wire.py` | held |
| ssh, Slurm, Python, `dlopen`, the Rust crate, `--profile`, any figure of speed | | not checked here |

## The bugs

0. **`calloc` after `free` showed old bytes inside a section** (mended in `3f09595a`, before this check). `slates` found it, and still does in 2 of 6 short runs of the build before.
   The simulator missed it because its image freed pages at once ([481](481-giving-memory-back.md)).
1. **After the loss of `main`'s machine, `main` read the standard input of its new machine's command** (mended in `c690a0a8`). With `/dev/null` there the job stopped, and with another file it read that
   without a word. It needs `restart`, `--host-index` and a file as input. Our earlier check of input had one command, and only killed processes. `short-restart-input` fails before the cure.
2. **A node that was short of memory evicted the block on which its worker was faulting** (mended in `2937163c`). A load across two pages then fetched each in turn, for ever.
   It showed only with `--keep-free` and `--shrunk-limits` together, but the usual limits allowed it too. No client here had had both options, and it takes an access that spans two pages.
3. **On 64 machines the wardens took 10 s and more to agree on going back** (mended in `d4762f13`). A second machine was cut off 11 s after the first had died, and the checkpoint, whose copies had not yet been restored, was lost.
   With 64 commands on one overloaded machine it took from 12 s to over 45, and 0.4 s with 24. Raft's log showed leader after leader stepping down, amid tens of thousands of proposals.
   The wardens have used Raft since [257](257-one-consensus.md), and the full round restarts jobs of at most seven machines.
   Now Raft's messages go only to their receivers, and wardens take turns to propose. The 64 commands then went back 4.7, 4.8 and 3.9 s after the kill, with a failure timeout of 3 s.
   On the real machines, the nine restarts after a loss went back to checkpoints that were 3.4 to 5.7 s old.
4. **Under `continue`, a thread's `pread` of a mapped file could miss its own last change** (mended in `a04797e7`). In `folios-apart-deaths`, six threads on six machines each change their own bytes of two pages,
   by stores inside and outside sections and by `pwrite`, and all call `msync`. One had made its byte 3, and read 2 from the file. At exit the file had 3. Every wrong read was of the file, and off by one change.
   The cause, as since found in the source: a section's store that equalled the file's byte was not listed, so another thread wrote the older published value back. [Entry 661](661-five-late-bugs.md) says why the tests had missed it.
   It recurred in 3 of 110 runs with faults, and it needs none. These runs had no fault, and lasted for 30 to 90 s on the loaded machine:

   | Build | Mode | Runs | Wrong |
   |---|---|---|---|
   | `1ec45efb` | `continue` | 13 | 5 |
   | | `continue`, without `pwrite` | 4 | 0 |
   | | `continue`, without sections | 4 | 0 |
   | | `stop` | 11 | 0 |
   | | `restart` | 4 | 0 |
   | 0.2 | `continue` | 8 | 1 |

   Four runs are too few to clear a mode or a way. To see it, compile `folios.c` with `-DTHREADS`, and run several of these side by side, each with its own folder:

   ```sh
   lockclock run --nodes 6 --workers-per-node 1 --on-failure continue --failure-timeout 20s -- ./folios folder=records threads=6 rounds=0 seconds=90
   ```

**What this check missed.** The simulator found that a page with several writers could lose bytes when an admission overtook a fetch, and two ways to miss a dead writer's last diff.
Hundreds of runs of `mosaics` on those builds met none of them. Nor does `mosaics` find bug 0, in over 300 runs and after three changes made for that purpose. Races of a millisecond are still the simulator's to find.

## GCC 12's tests

These are the tests that pass natively, on 2 nodes of 2 workers, with 60 s each. Our choice of them differs a little from the earlier one, so version 0.2 was run again.

| Suite | Build | Tests | Right | Refused | Timed out | Failed |
|---|---|---|---|---|---|---|
| libgomp | 0.2 | 915 | 881 | 31 | 1 | 2 |
| | `29731e4e` | 915 | 878 | 33 | 2 | 2 |
| libstdc++'s threads | 0.2 | 239 | 231 | 4 | 2 | 2 |
| | `29731e4e` | 239 | 231 | 4 | 3 | 1 |

- The two new refusals poll with `flush`, as the documents say.
- **Integer `omp atomic` in a loop is far slower than in 0.2.** Side by side, `atomic-3` took 135 s for 2, and `teams-2` 63 s for 6. Both were right. libstdc++'s third timeout, `54185`, then took 158 s and 156.
- The three failures are 0.2's too. One needs cancellation, and one expects `omp_pause_resource` to end the threads. One abandons a locked mutex on its stack, and then locks a new one at the same address; the job names that mutex.

## The changed tests

These are the changes to `tests` and `crates/sim/tests` since `02f7ce5`. **None was loosened without its mechanism having gone,** so nothing was restored.

| Change | Verdict |
|---|---|
| `seeds.rs`: over half of the teams' barriers had to be on a seat; now over a quarter must be, and over a quarter at the registry | lower, since a team that has used a lock no longer keeps its seat. The seeds, the oracle and the other bounds are the same |
| `deferred.rs` became `teams.rs` | every value that is read is still asserted. The counts of rounds, one story of a write-back's fetches and 14 planted bugs went with deferred rounds |
| `spawns.rs`: creation now blocks, and the story of a burst is gone | went with creation ahead. That each thread is made once is still asserted |
| `sharing.rs`: two stories take twice as many steps before a page has moved | as strict about answers. **They allow half the speed of adapting,** which [520](520-sharing-by-use.md) chose |
| `command.py` no longer expects `restart` to refuse `--cache` and `--keep-free` | both now work, and are checked |
| The golden trace of a killed holder has no round | follows its mechanism. Our two new scenes check the promise |
| The test of writes that are sent ahead | removed with its mechanism, and put back with it unchanged |
| Three of the four unit tests of extents are gone | they tested the sieve, the dense form and the bound on length, which went too. The fourth names the same pages exactly, now in four extents for two |
| The fuzzer's endless extent now lies beyond the address space | an extent no longer has a length. The assertion is the same |
| Two unit tests of the predictor | stricter. Every old case keeps its bounds, and there are more passes, a bound on their faults, and a case of 64 arrays |
| The tests of restart, membership and the joiner follow changed types | no seed, limit or assertion changed |

Our own changes only add jobs, but for two.

- `rumours-stop` now comes last in the series. A second reader found its options, faults, time and verdict unchanged, and no other job uses its records.
- A fatal fault now chooses among the machines that run a worker. Where all do, a seed chooses as before. This change still needs its second reader.
