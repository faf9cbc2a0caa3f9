# One queue of tests

## The problem

CI took 47 to 65 minutes for about 12 minutes of work on 32 cores. Stages and 31 test binaries ran in turn, in ten equal slots, and half of those only waited for the product's timeouts.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| The queue | A script of our own, which could admit by the load of the moment; or nextest | nextest. `threads-required` and `priority` are generated for each run from tests/costs.tsv. Admitting by load needs no table, but a test compiles for a second before its storm begins, so too many would be let in |
| Repeats of suites | A binary that lists its siblings' tests; a second `[[test]]` of the same path; a link | A link. Siblings cannot be told from stale builds, and Cargo warns of a shared path at each call. The harness reads the mode from its executable's name |
| Which repeats stay | By suite; or by what the test did | By what it did. The harness notes a signal or a cluster that it can strike, and takes words such as "kill" in a command or its errors for a fault too. It errs towards keeping, and a repeat that has never been measured stays |
| The simulator's 2,700 seeds on one thread | Cut them into tests of 100; or leave them | Left. The longest start first and this takes one core, so it ends before the queue does, and its assertions on the totals stay as they are |
| The tests' own build | `quick` with unwinding; or `sim` | `sim`, with only `protocol`, `memory` and the simulator optimised. Unit tests thereby gain debug assertions and overflow checks |

The first run of the queue died at test 2,072 of 3,569, when other builds filled the disk. The three failures before that were of the same cause.

## What it takes

`53025320` passed from a fresh clone in 629 s on 32 cores, beside a few recorded jobs, with Debian's packages installed already. Building took 124 s, and 3,033 tests 495 s and 11,678 core-seconds.
Most rows of tests/costs.tsv were measured under load, and so reserve too few cores. That run's own figures would make the queue about 80 s longer.
`make test-long` passed its 882 tests on `8cb72bc1`, Linux 6.1 among them, in 476 s under load.

## Under overload

A whole run from a fresh clone took 1,091 s at a load of 110 to 150, and its tests 10,072 core-seconds. Seven failed:

| Tests | Cause | What changed |
|---|---|---|
| Five of races, in the repeat under `auto` | Only `release` looks for races | They are a suite of their own, with no repeat |
| `ranks_in_c_weather_them_and_leave_one_by_one`, both ways | They were at four fifths of their steps after 300 s. Their costs had been measured under load, and so gave them half a core each, while all the storms began together | A long job under faults counts as four cores at least |

**So the longest storm still fails on a machine with over four times its cores' load.** It passed at about three times, in 244 s. The likeliest cause is that workers run ten steps nicer than their node, and so than every compiler beside them. That was not proved or changed.

The table also shows what a change costs. `threads_that_still_sync_do_not_undo_the_last_stores_before_exit` went from 26 s to 546 s under load with [the write-back before each wait](2660-a-mapping-skips-work-only-on-proof.md):
its program sleeps for no time after each of 4,096 stores, beside threads that sync without end. That slowness is left.

## Thin LTO

`make product` took 253 s on four cores with thin LTO and eight units, and 449 to 485 s on 32 cores with fat LTO. Five alternate runs on 32 quiet cores, of `d0c2060c` with fat and `e45bfee0` with thin:

| | Fat | Thin |
|---|---|---|
| `survey` on six nodes, s | 4.55; 4.60; 4.63; 4.74; 5.24 | 4.57; 4.59; 4.61; 4.79; 5.45 |
| `records`, 8 nodes and 64 workers, `release`, thousands a second | 26.7; 29.1; 29.3; 29.7; 30.4 | 27.4; 27.5; 27.6; 28.4; 28.4 |
| the same under `auto` | 115; 118; 121; 121; 124 | 106; 106; 109; 110; 114 |
| 4 nodes and 8 workers, `auto` | 49.8; 50.7; 50.7; 51.1; 51.8 | 43.4; 45.3; 45.3; 45.4; 46.8 |

Thin makes a tenth fewer sections. The new code is not the cause: with both commits thin, the medians under `auto` were 105,200 and 108,600 on 8 nodes, and 47,300 and 47,400 on 4.
So releases and `make install` keep fat LTO, and miss the aim of five minutes on four cores. Thin with one unit was not tried.
