# Three regimes

## The problem

A job had `on_failure`, `run_ahead` and perhaps a log on disk, and each part of the protocol combined those for itself. "Outlives its workers" had two definitions. For threads
with `--data` the node said yes and the worker said no, and the simulator had never run that. Nor had it run ranks with `--data` under `stop`, which is the default.

`--run-ahead` also kept two copies of every lock and page, although the death of any machine with a worker ended the job.

## What was done

`Regime` has three variants, and the command makes one from its options or refuses them.

- **`RunAhead`** is `--run-ahead` and each incarnation of `restart`, which already had one copy. Any death leaves shards with no copy, so the job ends on entering the next
  epoch. The coordinator's rule for holding back locks and rounds until such a job had ended is gone.
- **`OutliveWorkers`** says whether a death ends the job, since ranks with `--data` outlive their workers on disk even if it does. A fourth variant for that would have
  had to be named beside the third at every use. Seeds with `--disks` now run both.
- **Threads with `--data`** are refused without `restart`. Nothing could ever read what they saved.

## What is worse

The registry has one copy too, so after a death the survivors cannot ask it who ran where. They name a rank or `main`, whose places follow from the job, and otherwise only the node.
A launcher that saw the node's process end still names the thread.

## What was measured

`survey --threads 8 --team 2 --shots 8 --steps 300` with `--run-ahead`, on 4 nodes under `--link 2ms,200M`. Five pairs in turn, without link-time optimisation, on a host whose load was about 90 of
32 cores, so the times say little. The later commit also lacks [delegations](290-which-mechanisms-stay.md).

| | Seconds | Median | MB |
|---|---|---|---|
| `2dec6c4`, two copies | 7.1, 9.0, 7.3, 14.0, 10.9 | 9.0 | 79 to 83 |
| `a2d8194`, one | 6.5, 7.2, 9.1, 9.1, 10.8 | 9.1 | 50 to 51 |
