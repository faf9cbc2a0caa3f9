# Release 0.4.0: what it costs, and how it was checked

## Time

`c75f1bf8` and `9ef79292` ran in turn, three times each, on an idle AMD EPYC machine of 32 cores, with the `quick` profile and `--nodes 4 --link 2ms,200M`.
The programs had `--workers-per-node 4 --on-failure restart`, and gave one digest in all their runs.

| Job | `c75f1bf8` | `9ef79292` |
|---|---|---|
| `survey --threads 16 --shots 4 --steps 300`, in seconds | 4.28; 4.03; 4.00 | 4.66; 4.04; 3.97 |
| the same with `--consistency auto` | 2.34; 1.99; 2.49 | 2.51; 2.45; 1.82 |
| `gradient --shots 32 --batch 16 --samples 300`, with 16 threads | 2.01; 1.86; 2.01 | 1.91; 1.95; 1.94 |
| `bench records --seconds 5 --consistency auto`, in sections a second | 13,478; 13,823; 13,912 | 13,688; 13,670; 13,837 |
| the same with `release`, which ranks now get by default | 3,415; 3,399; 3,359 | 3,380; 3,449; 3,402 |
| the whole command, for a `main` that makes 1,500 files of two bytes | 5.07; 4.87; 4.85 | 9.38; 9.46; 9.05 |

`f5e05f44`, which has the last change to the code, was timed in the same way.

| Job | `c75f1bf8` | `f5e05f44` |
|---|---|---|
| `survey` | 4.29; 4.39; 3.93 | 4.11; 4.08; 4.62 |
| `gradient` | 1.96; 1.99; 1.90 | 1.96; 1.85; 1.99 |
| `bench records` with `auto` | 13,657; 13,405; 14,002 | 13,010; 13,704; 13,103 |
| the same with `release` | 3,369; 3,410; 3,343 | 3,257; 3,367; 3,255 |

In its two slower runs of `bench records`, the machine waited longer for its host's processors.

These agree with [1870](1870-what-the-fixes-cost.md). The slower `survey` of [2240](2240-what-the-later-fixes-cost.md) was run without `--workers-per-node 4`.

## Fixes that were undone

Independent tests of the last fixes showed that five had traded a stop, a wait or a rare fault for a silent one.

| Fix | What it broke |
|---|---|
| [Lending ranks the output's file](2310-lending-the-outputs-file.md) | NumPy's ranks erased each other's output, or were stopped |
| Leaving a stalled reader's output to another process | The script printed into the middle of it |
| The spool in the place of an inherited `3>&1` | Lines that were appended through `/dev/fd/3` were lost |
| Resuming into any log with a new inode | An older copy passed, and the output had a gap |
| Matching variables' names as whole words | Rust and C++ programs kept an old value |

## The check of clients' records

It ran on `079d5133`, with the loads and checkers of an independent test. Their 37 self-tests show that each check can fail.
The 495 jobs were in C, Rust and Python, in every mode, with atomics, initialisers and handlers within sections. They met 3,888 faults, and made 1.3 million sections.

| Verdict | Jobs |
|---|---|
| Right | 461 |
| A right record, and a stop by a known bug: a holder had died in a section with an atomic or initialiser | 20 |
| A right record, but all ranks were killed, or one panicked on purpose | 13 |
| The checker refused the way in which it ended. It was killed under `--run-ahead`, and stopped with 70 and the reason | 1 |

No lost write or wrong read was found. Of [the promises](../tests/known_bugs/PROMISES.md) it checks P1 to P5, 28 others whole, and about 45 in part. Under `restart` it checks only the history that remains.
It does **not** check traffic, scale and speed (P8 to P12), timing and who is dropped (P46, P117 to P121), or more failures than copies (P116). Nor does it check bad disks, real power cuts, libc, mapped files, children, other programs' files, outside signals, Fortran, C++, libraries, Slurm, real ssh, the tools, security or upgrades.

It ran again on `f5e05f44`, with slow disks, starved processors and the loss of two machines too: 129 jobs, 1,375 faults and 183,000 sections.

| Verdict | Jobs |
|---|---|
| Right | 116 |
| A right record, and a stop: by a known bug in 5, and by the loss of too much or a panic on purpose in 5 | 10 |
| No write was recorded | 1 |
| It did not end in time, on one core with syncs of a second. One rank had begun a new call 4 s before, so it was probably only slow | 1 |
| **Wrong.** A resumed job took no lock, and read a handler's store from a section that was never unlocked | 1 |

The handler had run as an initialiser within that section ended, and the resumed job had warned that the lock stays locked. So this is probably the known bug of a resumed job that takes no lock. It was not reproduced.

## Repeating the suites

Ten runs in a row were not made. The end-to-end suites ran twice on `3892d05e`, at loads of 115 to 140 on 32 cores, and the second run passed.
In the first, one test failed for [a real bug](bugs/restart-mains_signal_went_to_another_thread_during_a_pause.md). Three storms reached their 300 s, of which their reference runs had taken 87 to 184.

The privileged cases failed in three of eight whole runs before the last fixes, [twice in one case](bugs/restart-going_back_waits_for_the_mount_of_a_machine_that_froze_as_it_wrote.md) and [once in another](bugs/tests-a_crashed_machines_srun_cancelled_its_step.md).
The first never failed alone, so its cause rests on the code and the symptom.
