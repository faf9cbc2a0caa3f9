# Retiring `auto`

## The problem

`auto` gave some race-free programs wrong answers, and was kept only for its speed. [Bindings](2710-debts-and-bindings.md) had its counts for plain records, but read-write locks were still up to half loose.
It also had ten suites run twice, of which 2,240 core-seconds were in `make test`.

## Ordinary habits

`tests/programs/habits.c`: 4 threads on 4 nodes, 40 records, `continue`, 4,000 iterations with their start, one run each. A cell has the bytes sent for an iteration, and the share of releases that were loose, for packed and then for spread records.

| | `auto` | `release` before | `release` now |
|---|---|---|---|
| records alone | 634; 649 | 650, 0.4%; 646, 1.2% | |
| a key is read before its lock | 644; 674 | 675, 0.4%; 731, 5.6% | |
| a private mutex as well | 868; 863 | 877, 0.5%; 894, 2.2% | |
| two locks at a time | 2,040; 2,032 | 2,048, 0.1%; 2,083, 0.5% | 2,013, 0.3%; 1,984, 0.5% |
| a read-write lock in each record | 2,153; 2,171 | 2,219, 50%; 1,231, 6.8% | 1,081, 1.3%; 1,045, 2.3% |
| those in an array of their own | 2,346; 2,398 | 1,368, 6.6%; 1,694, 9.5% | 1,199, 1.7%; 1,199, 1.6% |

Faults are not level. A key that is read before its lock costs 0.8 to 1.0 requests to the node, where `auto` had 0.02 to 0.06. Packed records cost 1.5 against 0.5 for two locks, and 2.0 against 0.9 to 1.3 for read-write locks.

Read-write locks had two causes.

1. A writer's unlock strikes its name off under an inner lock. Under `continue` an inner section watches the pages on which the outer one has bytes, and a watched page was needed whole, which is a breach. Its window now leaves those bytes out.
   By itself that took the packed row from 50% to 22 or 33%. It serves any program that writes one record and then locks its neighbour.
2. A reader that adds a seat holds both the gate and that seat, and the count of seats was proposed for the innermost. Everybody else then breached it. Of locks that are equally near, the one that is being released is now proposed. That gave the rest.

## What went

Publishing mutexes: their list in the registry and at each node, the write-back of hand-overs, the signal that reached back to the last unlock, and the guess at `condition_variable_any`. The oracle no longer allows for a mutex that may or may not publish.
`page/user/stacks.rs` stays, since `entry` needs it. Old folders still name `auto` and its facts, so those variants keep their numbers.

## What running everything under `release` found

- [A hang](bugs/protocol-freed_block_was_still_held_back.md) under `continue`, in a program that had been tested only under `auto`.
- Five planted bugs were no longer caught by their stories, since the gate or recovery writes the lock back anyway. Those stories run under `entry`, where the rules still matter.
- A scene of the independent check told its driver by a file, within a section. Under `release` that saves the section so far, so the unlock rightly did not wait.

## Long runs

About 99,000 fresh seeds of all kinds but reductions ran, three in four under `release`, and 2,700 random programs, four in five. The programs all passed. Two seeds failed.

- One was [the simulator's own fault](bugs/sim-racing_store_was_named.md).
- **One is open:** `replay 1220039 --ledgers --limits shrunk` drops a sound machine. Its node has promised to join, but has not heard of the first view when the founder's machine goes deaf, 60 ms into the job. The others then miss it. No answer is wrong.
