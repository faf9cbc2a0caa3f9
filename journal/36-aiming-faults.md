# Aiming the faults

## The problem

`lockclock chaos` passed its first 460 faults at the first try. Either the system was right or the test was blunt. Its
own summary hinted at the second: jobs that lost 16 workers reported between 0 and 7 interrupted sections.

## How it was measured

Eight bugs were planted, one at a time, in a copy of the tree at ca311ac. Each met the same random faults (seed 1, 15
workers on 5 machines, about 50 faults), and four of the survivors then met the scripted tests in `tests/tests/faults`.

| Planted bug | Random moments | Scripted tests | Aimed kills |
|---|---|---|---|
| a new copy is left empty | fault 1 | | |
| cached pages outlive their primary | fault 3 | | |
| unsaved releases are taken as saved in a new epoch | fault 3 | | |
| the lease is ignored | missed | caught | |
| a dead worker's outer lock lacks what its inner lock saved | missed, also in 400 kills of workers | caught | fault 3 |
| a dead machine's locks are granted before nested releases are folded | missed | missed | fault 19 |
| waiters are not woken in a new epoch | missed | missed; a story was added, which catches it | |
| a release does not wait for what other locks had shown | missed | | |

The last column was measured with the driver of ee29d22, and only kills. An empty cell was not tried. Each figure is one run.

## What changed

- At first each worker drew the length of its own burst, so most were at the barrier most of the time. All now work until
  the same moment. (The table was measured after this change.)
- A worker struck at random is nearly always waiting for a lock. `kill-worker` and `kill-machine` now watch the records,
  freeze a worker whose last line is a chosen step, and then kill. In the first three jobs of one seed, with 20 kills
  each, the interrupted sections rose from 2, 2 and 1 to 7, 12 and 8. Workers that kill themselves at a marked line
  would be as exact, but then every workload would need such marks, and the record already says where a worker is.

## What it still cannot do

A cut-off node's workers all block on their first message, long before its lease ends, so random load never asks it
for a stale grant. That takes a script. And the last bug in the table needs a crash within one network round trip of
two particular releases, which is the simulator's work.

## The test had faults of its own

- A job survives a node that panics just as it survives one that is killed, so a crash could have passed. The driver now
  searches the logs, and checks the survivors' exit status.
- With as many copies as machines it waited for a repair that needed the machine which it had yet to restart.

## Found outside the test

Sections of 256 MB kept a node's loop busy for longer than the timeout. Healthy nodes were dropped, and with one real
kill on top the job stopped and named lost shards. See [18](18-busy-is-not-dead.md); the same runs passed at e59d970.
