# Each dimension of a section

After [3240](3240-what-has-changed-since-the-last-answer.md), other calls still walked all that a section had done. `benchmarks/long_sections.py` takes each dimension to ten times its size.
These are the whole job's seconds of processor time, with the `quick` build, once each, on a machine with three or four times as many busy processes as cores. The smaller runs are mostly the job's start, which flatters the ratios.

| Dimension | Size | By default | `continue` | Ranks with `--data` |
|---|---|---|---|---|
| megabytes | 32 to 320 | 0.65 to 3.0 | 0.59 to 5.3 | 0.69 to 6.1 |
| the same, beside another's atomics | 4 to 40 | 0.52 to 1.9 | 0.33 to 1.9 | 0.53 to 3.8 |
| scattered pages | 4,000 to 40,000 | 0.74 to 8.0 | 0.52 to 8.4 | 0.55 to 7.1 |
| used blocks allocated | 20,000 to 200,000 | 0.59 to 2.1 | 0.42 to 2.2 | |
| frees under an inner lock | 3,000 to 30,000 | 0.42 to 1.3 | 0.29 to 1.8 | |
| inner unlocks | 1,000 to 10,000 | 0.38 to 1.5 | 0.45 to 4.2 | 2.5 to 10.7 |
| atomics | 500 to 5,000 | 0.57 to 3.5 | 0.49 to 5.1 | 0.34 to 3.2 |
| locks held | 2,000 to 20,000 | 0.48 to 2.8 | 0.26 to 2.1 | 0.27 to 2.3 |
| **locks held, each with a write** | 1,000 to 10,000 | **0.50 to 30** | **0.45 to 9.9** | 0.90 to 13 |

The largest process grew less than ten times in each. Scattered pages grew 16 times under `continue`. A profile of them by default had only context switches at its top, and no walk.

## What was changed

- **Hand-overs** look at the pages that have changed, and at their neighbours, since only the values of a run's ends are told. Without the neighbours every node would keep the values of a whole image that is written from end to end.
- **Locks held** are a `Nest`, which finds a lock by a map and lets either end go cheaply. Flags skip the walks for unsaved bytes and cuts.
- **Repeated bytes** are weighed by their layers too. A page with 64 one-byte writes counted as 64 bytes and took 10 KB, so that 4,000 nested releases took 290 MB. They take 59.
- **A checkpoint** of a worker stated all earlier bytes again before each lock: 5 GB for 10,000 locks. Each byte is now in one stage, and that job takes 258 MB.

## A wrong guess

The first `Nest` left an item that had gone from its front in place, with its share of the bytes that the locks are owed. So each release copied those bytes and kept the copy: 444 MB for 4,000 locks.
I blamed the bindings and the debts first. The same figure under `entry`, which has neither, ruled them out.

## What is left

- A write is still entered in each open section, so the last row is quadratic. It is a known bug. One log for all sections would mend it, but the sharing of diffs also decides when repeated bytes are published, and that would have to be made anew.
- `follow_tokens` walks a lock's bound blocks at each hand-over. To open them only on demand, each path that waits for a foreign page must first look whether its token has come, and one that forgot would hang. No case shows that walk, so it stays.
