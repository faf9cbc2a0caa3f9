# An old copy of a page can still be written

## The problem

A page became exclusive once its home listed no other node as caching it. But a notice strikes a node from that list
at once, while its workers keep their copies until they next synchronise, and can write them without a fault reaching
the node. A worker in a long section could so save a write on a page that had meanwhile become another's. If the owner
then died, the job stopped for a lost page that held a saved write. The memory model does not allow that.

Two faulty seeds had once shown such stops. It needs a worker that stays out of three or more of the owner's barriers, which
random programs seldom have. The stories in `crates/sim/tests/scripted/exclusive.rs` show it every time, for an open
section and for unpublished bytes on a copy that is already discarded.

## The options

Only the last was built.

**Let a fold pass a lost page**, as it does after `--resume`. The job would go on, but the saved write could never be read.

**Wait for the horizon** to pass the last notice. It needs no message, but a write to an old copy is stamped when it is
found, not when the copy went stale, so it proves too little. And one worker that never meets a barrier would stop every claim.

**Say so when a copy is discarded.** That is exact, and adds a message to each step of every halo.

**Ask.** The home keeps a second list, of the nodes that ever fetched each page, which notices leave alone. When a page
could be offered, it asks those nodes which pages they still use, and offers it only once none does. A new primary is
told unasked. A halo is never a candidate, so it costs nothing; a page that had other readers waits a barrier or so longer.

## The price

A node does not know which pages have unsent bytes, so it counts a worker as using a page until that worker has
discarded it and passed a barrier. A `main` that fills an array and then only joins its threads keeps the array from
ever being exclusive. So the rule applies only where it matters: with `--on-failure continue` or `--data`. Otherwise the
owner's death ends the job anyway.
