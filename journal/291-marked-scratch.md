# A program says which memory may be lost

## The problem

In a job that outlives its workers, a page could stay with its node once it had been "rewritten barrier after barrier". Finding such pages took
[streaks](71-barrier-after-barrier.md) at the node, streaks at the home, inquiries of every other user, and [checksums](93-sampling-a-seated-team.md) for teams on a seat. The rule took
three paragraphs to state, a user could not tell which pages were at risk, and the home's code kept asking for the job's mode.

## Options

- **Let every `lockclock_scratch` region be lost.** It needs no new call. But the imaging job keeps its halos and its agenda there, and survivors read those after a death.
- **Let any node own what anyone has marked.** A node claims ahead of its stores, so it would own pages of a neighbour's that it never touches, and its death would stop a team that had nothing to do with it.
- **Claim only pages that no other node has ever had.** The mark could then stay at its node. But one read ahead by a neighbour would make a page homed for ever, and the home would keep its rules for this mode.
- **A mark for the caller's node, and pins** (kept). `lockclock_mark_scratch(start, bytes)` may be declared weak, so `survey.c` still runs natively. Each claim is masked with the node's own marks, and
  all else is as in any other job.

## Saved writes

Promise 1 has no exception for scratch, and a saved byte is of no use if its page is lost. Before, the home refused a claim while anyone else had a copy. Now a release first *pins*
the scratch pages that it could have written: their home recalls them and logs that nobody may own them again. That costs four hops, once for each node and page. For that, every node
must know of every mark, so a mark is a fact of the registry and is answered after a round. A section that is already being saved when its memory is marked is not protected, so
the documents say to mark first.

The first version pinned every page of which the section had a copy. Seed 44 then stopped a job for a lost page that had only been predicted, and never touched. A page that
the section has not changed is now passed over if it is lost. It is still pinned otherwise, since a store of the value that was there cannot be seen.

## What it costs a program that marks nothing

It stays right, and is safer than before, but each publication sends all that it has changed to two machines. The last commit with streaks and samples is `cff789b`.

## What was measured

`survey --threads 32 --shots 16 --steps 300` with `continue`, on 4 nodes under `--link 2ms,200M`. Five pairs in turn, without link-time optimisation, on a host whose load was about 90 of 32 cores.

| | Seconds | Median | MB |
|---|---|---|---|
| `2dec6c4`, with streaks and samples | 31.1, 29.1, 29.8, 24.2, 31.5 | 29.8 | 716 to 720 |
| `a2d8194`, with its wavefields marked | 33.8, 31.0, 28.1, 25.5, 23.1 | 28.1 | 694 to 704 |

At `a2d8194`, one smaller run (`--threads 16 --shots 16 --steps 200 --area 288`, no link) sent 389 MB with the mark and 598 without it.
