# Finding races by two Lamport times for each diff

## The problem

Marked code forgives fewer data races than one machine does. Two of eight public codes had one, and one's image was off by 4% with no warning. A check must never accuse a right program,
whatever it synchronises by, must cost nothing when it is off, and may at most double the time.

## Options

Only the last was built.

| Design | Against it |
|---|---|
| Vector clocks in the workers, with a private copy of each page that they write | Every kind of synchronisation needs its own hook, and seats, biased locks and permits make no call. A forgotten one is a false report. Every written page would be copied and compared in each step |
| Each diff carries the bytes' old values, and a home checks that they form a chain | An owner's writes make no diff, so chains have gaps. It doubles the bytes, and misses a race whose second writer happened to fetch late |
| A node compares arriving bytes with its own unpublished ones | It misses diffs that cross on the way, which is what happens at every barrier |
| **Each diff has the time at which it was found, and the latest time that its node had acquired** | Unrelated synchronisation hides races, and so does sharing a node |

The last needs no knowledge of any construct. The protocol already finds all writes before happens-before leaves a node, and already lists the messages that can carry it. `protocol/src/races/mod.rs` has the argument.
Parallel tasks were added afterwards, and needed no change to it.

A diff has no source line. A fault has one, but only for a page's first store. So a worker closes its pages after a synchronisation, single-steps each store that faults, and closes them again:
four times for each instruction, and within a 32nd of its time. Each such store is a record too, which shows writes to owned pages, and writes of the value that is there.

## What failed

- **Leaving the first 32 blocks unclaimed,** so that a small program's writes all make diffs. With sampled stores it found 54 of 80 races, and so did one block. It made short yardsticks 1.3 to 2.4 times as slow, on a loaded machine.
  It came with f1f0cc80, and went with cd5e6ec8.
- **Diffs alone** missed `counter++` by four threads in some runs. Each wrote 1, and a node that had fetched another's 1 found no change.
- **A restored checkpoint** was taken for a write that nothing ordered. The simulator found that, and also that a block which is dealt again is ordered by the time that comes with it.
- **Unwinding a stack that another thread had withdrawn** aborted its owner. DataRaceBench's recursive tasks found that. `--profile` had the same fault.
- **The simulator's seeds cannot be checked as they are.** Its oracle lets a worker store after any acquire that comes later than a publication, with no happens-before between them. For one experiment that rule was taken out,
  and 250 seeds ran in each of six modes. The only reports were those of restored checkpoints. Three stories remain as tests.

## What it finds

LLNL's DataRaceBench at `e1bffc5`, built with `lockclock cc -g -fopenmp` and its kin, on `--nodes 4` with four threads, one run each. The six that met the fault above ran again after its fix. A program's kind is what its own comment says.
Of the 374 that build, 74 are left out: most use `target`, which is refused, and the others stop or take over 25 s on a loaded machine. None of those that is free of races was reported either.

| Reported | C and C++ | Fortran |
|---|---|---|
| A race of two writes | 29 of 44 | 27 of 36 |
| Another race | 4 of 40 | 5 of 35 |
| No race | 0 of 83 | 0 of 62 |

| The 24 that were missed | The likely cause |
|---|---|
| 027, 117, 123, 129, 136, 173: ten programs | Their short tasks run in one thread |
| 006 to 008, 178, 179, and Fortran's 171 and 172: seven | With four threads and no argument, one thread makes both writes, or the second is not made. With 60 threads 007 is found |
| 142, 185, 193, 201: five | A lock passed between the two writes in that run |
| 140: two | The second write is a reduction's, which is made at the barrier |

In shotwem it names `progress += ...` at `wem.c:168`, which has no lock. In Madagascar's `sfzomig3` and in MMC it names a variable to which all threads store the same value (`Mzomig3.c:96`, `int_coef`).
PyGRT, ttcr and Marchenko have no report. Deepwave's kernel had none with 96 steps. With 100, which is no multiple of its snapshot interval,
it named the snapshots: each shot's last one overlaps the next shot's first. That was our own wrong input, which nobody had noticed.

With the check forced on, 331 jobs of the tests of OpenMP, threads and litmus gave one report. That program, `unpolled.c straddle`, races on purpose.

## Cost

Milliseconds from launch to exit, in turn, on 32 cores that ran nothing else, with `--nodes 4 --workers-per-node 2` and 8 threads. No run had a report. `survey` ran on another such machine.

| Job | Plain | `--check` | Ratio of medians |
|---|---|---|---|
| `survey --team 2 --shots 4 --steps 200` | 3,086; 2,379; 2,176 | 2,817; 2,257; 2,085 | 0.95 |
| `gradient --shots 32 --batch 16 --samples 250` | 1,647; 1,615; 1,595 | 1,585; 1,659; 1,463 | 0.98 |
| `solver --planes 130 --side 96 --steps 150` | 2,095; 2,294; 2,338 | 2,484; 2,791; 2,813 | 1.22 |
| `wave --planes 512 --steps 100` | 1,183; 1,269; 1,205 | 1,433; 1,345; 1,361 | 1.13 |
| `model --megabytes 256 --hold-s 0` | 1,726; 1,134; 1,275 | 1,054; 1,275; 1,227 | 0.96 |
| `migrate --frequencies 32` | 1,177; 1,067; 1,020 | 1,808; 1,391; 1,355 | 1.30 |

When it is off, a node tests one `Option` for each input and event, and a worker one flag for each call. That was not timed.
