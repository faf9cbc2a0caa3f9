# A shorter protocol

## The problem

`protocol` and `preload` had 48,005 lines, and version 0.3 was to have fewer than 46,400. `protocol` had 28,237 of them. We read all of it, in search of
dead code, of pieces that do one job twice, and of state that can be derived.

**We guessed wrongly that removed mechanisms had left code behind.** A count of names found no function without a caller, and a search for repeated lines found two short runs. So the lines had to come from many small changes.

## What went

The lines are those of `crates/protocol/src`, before and after each commit. Other changes lie between some rows. The last commit that had each thing is the parent of the one that is named.

| Commit | What went | Before | After |
|---|---|---|---|
| `3101e21b` | defaults and names that were written by hand; three ways to make an engine; a map of scratch regions that `rangemap` gives; nested results in the initiator | 28,241 | 27,981 |
| `7819e539` | a second type for a release; a table of waiters beside the table of workers; a layer above the seating; three arguments of most functions in `membership`; `NodeState` and `LockEvent` | 27,986 | 27,688 |
| `c5888dfb` | the block, chains and context that every function of a page's home was passed; two ways to acknowledge a write; two routings of a request; wrappers in `PageUser` | 27,686 | 27,447 |
| `83c8a44e` | getters, which `getset` derives | 27,447 | 27,356 |
| `bfcf7a1c` | a second place that took the coordinator's messages; a second way to surrender | 27,356 | 27,291 |
| `b5ded681` | the message `Using` | 27,291 | 27,270 |
| `9b81c280` | extents that span blocks, with their sieves | 27,270 | 27,180 |
| `0caf5d4c` | two texts and five timeouts that were written by hand; wrappers in `Home` | 27,266 | 27,219 |
| `a60935a1` | the remaining getters | 27,229 | 27,182 |
| `06f4fa5a` | a worker's flag that it has retired, which another table has | 27,182 | 27,148 |
| `06f72921` | the counters `tokens_guessed` and `tokens_passed`, which no test or document named; a second count of detours; wrappers in `Token` and `LocalMember` | 27,148 | 27,053 |

Not all of that is less to understand. The derived getters are the same code in fewer lines. And some of the gain is only that a signature or a call now fits on one line, since a name is shorter
(`rtt`, `detector`, `policy`, `batch`) or a part of it has a name of its own. We did not count those lines apart.

## How we know that nothing moved

The simulator sums every packet of a run, with its time, into a fingerprint. We compared those of 300 seeds in each of eight modes before and after, and they were the same but for these.

- **`7819e539`:** bytes that a lazy grant left out no longer make an entry for their lock's token. So with `--cache`, a sweep can come at another moment. With that entry put back, the fingerprints were the same.
- **`b5ded681` and `9b81c280`** change messages. After them, 1,200 new seeds passed in each of four modes with faults, and every planted bug was still caught. `83c8a44e` and `bfcf7a1c` were checked only together with them.

## `Using`

After a change of primary, every node told the new one which pages it still used. That once decided who could own a page. By now it only decided whether a claimed page is *private*, which spares
a reused or freed page its messages. To call no page private is always safe. So a shard that has changed primary now grants no private pages, and recovery sends one message fewer for each block that a node uses there.
We did not time either effect.

## Extents

A lazy grant named long runs of pages, with a bit for each page if the run was sparse and short. Now it names each block's pages exactly. That could cost bytes where a lock's pages are dense, so we counted
wire bytes for each section. The nodes were on one machine, under `stop`, in three alternating pairs of 3 s. Every answer was right.

| Job | Runs of pages | Blocks |
|---|---|---|
| `scatter --nodes 16 --locks 8` | 3,800; 3,986; 3,732 | 3,770; 3,786; 3,688 |
| `scatter --nodes 8 --locks 200` | 1,585; 1,574; 1,573 | 1,593; 1,575; 1,596 |
| `scatter --nodes 4` | 1,132; 1,169; 1,142 | 1,145; 1,149; 1,109 |
| `hot --nodes 8 --workers 32 --ring 1M` | 3,906; 3,892; 3,934 | 3,868; 3,999; 3,970 |
| the same with `--ring 64M` | 3,543; 3,572; 3,643 | 3,475; 3,618; 3,538 |

No difference shows. The runs are too short for a lock to have changed hundreds of blocks since a node last had it. That grant would now take up to about 18 bytes for each block.

## What stayed

| Option | Why not |
|---|---|
| Waking waiters ahead | it [doubles `hot`](180-sections-again.md) where cores are to spare |
| Bypasses | `scatter` was 14 and 17% slower without them ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| Front coding, and the short form of a lock's name | `records` sends 4.4 bytes for each changed byte, which is just our aim |
| The checks of a peer's messages | they turn a damaged machine into a failure with a reason ([84](84-limits-switches-and-refusals.md)), and the fuzzer tests that |
| One import for many names, or unit tests outside `src` | the count would fall, and nothing else |
