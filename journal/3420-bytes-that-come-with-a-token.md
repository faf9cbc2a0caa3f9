# Which bytes come with a token

## The problem

Beyond about 1.5 KB a grant brought no saved bytes, not even the count that every section changes. A holder then read its pages from the lock's home one after another:
0.57 round trips in a section of `habits.c`'s rain, and 0.14 in one of its tape. All figures here are single runs on a host with two to seven times as many busy processes as cores, so trust the counts and not the speeds.

## A lazy grant keeps the pages that recur

| Option | What came of it |
|---|---|
| All pages of the last release, the smallest first (7d6e87d29) | Scattered records then carry a page that nobody reads. In the simulator a section sent 2,354 bytes, over its budget of 2,260 |
| Only pages of a few bytes | Not built: any threshold would fit one record size |
| **Those that the last two releases both changed** (e96c3add9) | Chosen. The budget holds |

By itself, on rain with 40 basins, 8 nodes and 20 ms, gap reads fell from 0.56 a section to 0.30, with 2,800 bytes a section before and after. What is left is the patch itself.
The hint is in no log, so a new primary's first lazy grant may lack it. A lock whose sections alternate between two pages gains nothing.

## A busy lock's bytes go to the nodes that wait

A node whose sections have waited for old pages says so in its request ([3430](3430-fetching-while-a-node-waits.md) has that signal). With two places ahead of it, it gets a catch-up of up to 2 MB. Tokens keep up to 128 KB for the next 64 places.
A token must be heavy at every place before the one that wants it, so that is the lock's state and not the node's. The first wish therefore still meets a light token.

By itself, in the simulator, a ring whose sections look back went from 0.22 waits a section to 0.003. On tape, with 16 nodes and 20 ms, it is 0.003 with checkpoints and 0.004 under `continue`.

**A wrong guess.** A token was expected to carry only what the five machines ahead had changed. Under `continue` nodes were sent 12,400 bytes a section, where they lacked 1,340.
A token brings all that its home did not know to be saved, and a backup confirms only once in a tick. So a heavy lock's saves are now confirmed at once (6f6e7376f), which took another ring from 3,750 bytes to 1,330.

What it costs elsewhere, with all of this round's changes to locks, on 8 nodes with 32 workers and 10 ms:

| | Bytes a section: before | After | Sections a second: before | After |
|---|---|---|---|---|
| `bench scatter` | 1,360 | 1,358 | 915 | 957 |
| `bench scatter --locks 8` | 3,608 | 3,553 | 180 | 320 |
| `bench records` | 1,426 | 1,422 | 1,180 | 1,203 |

`scatter` never asks for bytes, since its sections do not keep to the same pages. A rule by cost could not have told it from rain: both would be sent about 4 KB for each wait that is spared.

**What stands in the way.** Every waiting node is sent every byte, so a heavy lock's traffic grows with the nodes: tape's grants are 2,800 bytes a section on 16, and were 10,300 on 64 real machines.
A writer needs its page without gaps, so a ring that nobody reads pays that too. `bench hot --ring 1M` doubled its speed there, and sent 28,100 bytes a section for 6,300.
