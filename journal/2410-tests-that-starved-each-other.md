# Tests that starved each other

## The problem

Two runs of CI on `d1e50288` failed, on a machine that seemed to be short of processor time. The failed tests had kept their folders.

| Test | Cause |
|---|---|
| `an_interrupted_job_still_shows_its_profile_and_summary` | The profile blamed a machine for a step that the interruption had cut short |
| `a_signal_that_kills_a_worker_leaves_the_checkpoint` | [A checkpoint saved a process that SIGHUP was killing](bugs/disks-checkpoint_has_a_worker_that_a_signal_is_killing.md) |
| Three tests of `unwary.c` under `restart` | Their jobs took over six minutes, and a wait may take five. Each went on after its test had given up, and left the files of the native run |

In those minutes the native program, which sleeps for under a second, took 15 s. So nothing had hung.

## Why they are so slow

Each step of that program makes over a hundred sections, one after another, and each of those waits for several processes to be scheduled. Cargo ran 32 tests at once on 32 cores.
Each is a cluster of a dozen processes, whose nodes spin as if the machine were theirs.

The first guess was the undo log's syncs. But on a crowded machine 20 steps took 7.3 s under `stop`, 7.3 s under `restart`, and 10.3 s with its checkpoints. `c75f1bf8` took 8.1, 8.0 and 10.1 s.

## Options

| Option | Verdict |
|---|---|
| A longer limit, or one that progress renews | It changes the limit of tests of failures |
| Folders in memory | The disk is not the cause, and tests of files need a real one |
| Nodes that spin less when others want the cores | That is work on speed, and would not shorten a wait for the scheduler |
| Fewer tests at once | Taken. No test's limit, workload or seed changes |

One run each of the suite `restart`, with priority over other work on the machine, in seconds:

| | 32 at once | 8 at once |
|---|---|---|
| The three tests | 101; 83; 53 | 39; 28; under 22 |
| `ranks_in_c_weather_them_and_leave_one_by_one` | 148 | 149 |
| The whole suite | 176 | 254 |

`make test` now runs ten at once on 32 cores. That makes it slower, and its tests meet less contention, which is what has shown several races. So repeat the suites with a higher `RUST_TEST_THREADS` too.

## What is left

The longest storm gains nothing, since it starts last and so had few neighbours. It reached its 300 s once, with 32 tests at once and other work at a load of about 150. A machine that is slow enough will still fail it.
