# Reading the fast paths again

Lulls, early rounds and notices, halos, standing twins, gathered releases, the line's pool and loans were each added for
speed, after the simulator. They were read again by someone who had not written them, looking for ways to break them.

## Found

- **A fault on a lent page could wait for as long as other workers kept passing barriers.** The lender's answer counted
  only if no round had begun since the question, and two teams can keep rounds back to back. No seed can show this: every
  simulated program ends, and then the reader gets its turn. A fault needs only the rounds that began before it, so
  each answer now serves the faults that are older than its question.
- **`Request::Arrive` escaped the range check** on what a worker sends.
- The old copies of [the last entry](51-old-copies.md).

## Did the seeds reach this code?

Nine bugs were planted, and each given up to 1,500 seeds without faults and 1,500 with. That was done twice: with the
programs as they were, and with a new stage in which one lock writes a page step after step, sometimes nested, and is
sometimes left idle for 140 barriers.

| Bug | Programs as they were | With the new stage |
|---|---|---|
| a round does not doubt lent pages | seed 67 | seed 1 |
| a lent page's old stamps are merged | seed 13 | seed 9 |
| a loan ends without its bytes being folded | missed | seed 3 |
| recovery does not fold a small nested release | seed 107, faults | seed 107, faults |
| a lender answers without a release that only its backup knows is saved | missed | missed; a story catches it |
| a new copy of a block is not told its lenders | missed | missed |
| gathered releases lose all bytes but the first's | seed 9 | seed 3 |
| gathered releases are never submitted | seed 2 | seed 2 |
| gathered releases forget that one was nested | missed | missed; a story catches it |

The six that seeds catch are in `crates/sim/patches/bugs/`. Nothing catches the sixth row. A copy is filled only in a new
epoch, in which every lock forgets its loans and folds again, so the bug has almost no time in which to matter.

## Excuses that had grown

Two of the simulator's excuses had been widened further than their reasons. Any stop was excused if any dead worker had
last waited for a page that could be lost; now the stop must name that page. A thread that never started could be
reported dead after any worker's death; now only after a node's. 14,000 faulty seeds from 200000 pass with both, and 4,000
with shrunk limits.
