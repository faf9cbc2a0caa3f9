# Three wrong answers that needed no fault

Each was found by comparing a race-free program with its native run. The simulator had passed them all, and this says why.

## A block that is dealt again within a section

`malloc` has a used block counted as written, since a twin cannot see a store of the value that is already there. The node did that with the
values in its image. But a section may have written the block in its last life, and those bytes are in the worker alone. The program saw
a 7, stored a 7, and the release carried the old 7 with its old stamp. The node's zero was later, and won. `churn.c` loses bytes that way.

| Cure | Verdict |
|---|---|
| Drop the section's bytes of the block | They lie in every open section, some shared between them. And a page that no other node has had is not stamped at all, so all must go |
| **Stamp what the worker sees there, once the node has answered** | One diff for each page on which the worker has bytes. The call keeps its meaning: written now, whatever they hold |

**A relative.** Such a block could go back to the depot while the section was open. Its old bytes would then lie over the next user's, in
this worker's view. Now nothing goes to the depot until those sections are saved. That one was found by reading, and no run showed it.

The oracle let no program free memory while it held a lock. Now they do, and the third seed catches the bug.

**It does not explain [the byte that was lost](130-the-second-independent-check.md#two-failures-that-were-lost).** The bug needs a block that is dealt, freed and dealt again
within one section. Atlas is a program of ranks, with no shared heap, and no scene frees a block in the section that allocated it.

## A glimpse of a withheld page

A token names the pages that a barrier has published and no round has written back, and its holder is refused those. Grants and faults
both asked, but the glimpse that comes with an acquire did not. Now `glimpse` itself asks, so that no caller can forget.
The other ways to a page are a grant, a reuse and a private copy. Each asks already, or goes with its grant.

It takes a page that the node has fetched and no worker has touched. 3,000 seeds of teams did not reach that, even with words of several locks on one
page, so it is left to a story.

## A combiner that follows a pointer

The compiler merges reductions under the lock that it also uses for wide atomics, and that lock passed on only its own bytes. A user's combiner may read
anything that another thread wrote in the loop. So it is now a lock like `critical`'s, and a thread publishes before it takes it.
