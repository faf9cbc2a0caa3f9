# Runs of `lockclock chaos`

All on one 32-core virtual machine that other work kept at a load of 60 to 260, with real network namespaces. Unless
said otherwise: 5 machines, a 1 s timeout, and every kind of fault. No run below broke a promise, hung, or dropped a
machine without cause.

| Commit | Seeds | Faults | Setting |
|---|---|---|---|
| 7d44451 | 34 | 200 | before `pause-node` and `suspend` existed |
| 7d44451 | 32, 33 | 100 each | `--cache 64K`; `--consistency release` |
| e59d970 | 51 | 200 | |
| e59d970 | 53 | 150 | `--at-once 2`, `--copies 3`, 600 ms |
| e59d970 | 54 | 13 | 16 machines, 48 workers, killed in turn and left dead |
| e59d970 | 52 | 100 | threads |
| ee29d22 | 71, 72 | 100 each | kills are aimed from here on; the second on 4 machines of 2 nodes |
| ee29d22 | 73, 74 | 100, 80 | threads; the second only kills, with `--consistency entry` |
| ee29d22 | 75 | 60 | and 12 blackouts, with `--data` |
| ee29d22 | 76 | 80 | `mprotect`, `--cache 64K` |
| ccd9f91 | 81, 82, 83 | 100 each | the last two on 4 and 3 machines, 600 ms |
| b58762f | 91 to 94 | 50 each | |
| b58762f | 95 | 50 | threads |

Not in the table:

- Seed 16 with 3 machines and `--copies 3` failed at b29735a, through the driver's mistake told in
  [36](36-aiming-faults.md). It passed at e59d970.
- Two runs of machine kills with a 300 ms timeout were stopped by a limit on their total time, after 145 and about 90
  faults. Their finished jobs had passed, and the last job of each was not checked.

The driver neither loses nor reorders single packets, since this kernel has no `netem`. The simulator does.

## On the final code, and on separate machines

At 3d25339, seeds 61 to 64 passed with 50 faults each, and no machine was dropped without cause. (A first start of the same
four was interrupted from outside after 35 to 38 faults each, with no verdict.)

At d95a5a9, on 8 machines with an MTU of 1500, checked with `lockclock chaos check`:

| Job | Faults | Unlocks | Verdict |
|---|---|---|---|
| 4 nodes on each, 64 ranks | 12 s of 5% loss with 10% reordering; power loss and rejoin; a pause and rejoin; a one-way partition; destruction and replacement | 333,764 | every promise kept |
| 2 nodes on each, 64 ranks, `--data` | all lose power at once, ten times; one resume with a wiped disk, one with an old disk | 243,127 | every promise kept, with `--complete` |
