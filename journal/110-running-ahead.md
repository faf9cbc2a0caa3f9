# Unlocks that run ahead

A thread of `benchmarks/survey.c` makes a section for each millisecond of computing, and an unlock waits for three hops. In the
simulator, a tile of 1,024 such sections waited for 1,446 round trips. With `--run-ahead` it waited for 104
(`crates/sim/tests/scripted/ahead.rs`, with the later gains switched off).

## The rule that we chose

The flag gives up only the timing of the first promise. We made that unobservable, so that the oracle could stay as it was: it still
takes a section as saved when its unlock returns. Three things had relied on the wait.

| Who relied on it | What it does now |
|---|---|
| a publication, which writes back what is saved | names the clock that it needs. The lock's home waits until that is logged |
| a round, in which homes write back what they have | begins with a *flush*, in which every node sees its releases saved |
| the next holder, after a machine's death | is never let in. The job is ending, so it does not settle and begins no round |

Since nobody waits for them, a lock's releases gather until they fill 16 KB, the token leaves, a barrier comes or a tick passes.
On four nodes of one machine, a short survey sent 25,000 datagrams, against 171,000 with unlocks that wait.

## What failed

- **A round without a flush.** On hearing of a round, each node asked for a write-back of its unsaved releases, and held its answer until
  that was done. It needed no second broadcast. But a release can be saved after its home has begun the round, and before its
  maker has heard of it. Then neither writes it back. The simulator found that at its 1,579th seed with shrunk limits.
- **A flush that waited for a clock which nobody had asked to be told of,** because another node had submitted it. The job hung.

We did not try holding tokens back until all of a node's earlier releases are saved. That needs no flush, but would add a save to most
handovers at a busy node.

## What it costs

Each round takes one more round trip through the coordinator, and a save if any release is on its way.
