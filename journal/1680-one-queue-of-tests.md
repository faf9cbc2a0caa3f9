# One queue of tests

`.ci/run` took 30 minutes once built, and about one run in three failed on a single test. Our aim was 25 minutes from a fresh clone.

## Are the failures from load?

We guessed so, and ran the tests of real processes twice beside eight builds, at a load of 100 to 170 on 32 cores.

| Run | Tests | Failed |
|---|---|---|
| `671acc47` | 1,315 | three storms of `chaos restart`, which had not ended after 300 s |
| `f46920ae`, without the slowest suites | 1,287 | none |
| `82eaae5d`, under `auto` and `restart`, and strict; and the privileged cases | 701 | one, in 0.2 s |

So load costs time, and most rare failures are real bugs. The last three were a child killed at the job's end, [a change logged twice](1650-a-change-logged-twice.md), and the one in this table.
There a waiting thread saved its affinity, moved, and restored it over another's `pthread_setaffinity_np`. That showed in 2 of 400 runs, and in none of 2,500 once mended. Its test had passed 15 runs of 15, which says little about a rate of one in 200.

One failure was the test's own. A rank stopped its node by SIGSTOP, and one of its threads was to wake that. But the node could end the rank before the signal took effect, and then slept for ever:
in about one job of eight, with 200 at once. The test now wakes a stopped node that has no rank left.

## Options

| | Result |
|---|---|
| Run the three passes and the privileged cases at once | 12 minutes, but the storms suffer most from other load. Rejected |
| Lint, plant bugs, and build the tests and the wheel at once, before any job runs | Kept. Nothing there depends on time |
| One queue for all suites, by `cargo nextest`, 20 tests at a time | Kept. The first pass took 505 s, where it took about 770 suite by suite |
| The same, with the storms last | Kept. 421 s, on a somewhat quieter machine. One storm had taken 202 s of the 300 that count as a hang |

No test is tried twice, and no limit was changed. Each test's process used to ask Cargo whether the product was built, which under nextest is 1,300 turns at one lock. `TESTED_AS_BUILT` leaves that out.
