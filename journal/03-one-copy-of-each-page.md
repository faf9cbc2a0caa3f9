# The node merges; the worker only diffs

## The problem

A worker must never have a byte rolled back by an old lock, must keep what an acquire showed it even if the page is
absent or evicted, and must do all that at a cost that does not grow with its resident memory. Done in the worker,
that takes a table of stamps for each page, a clock for each lock, and a store of bytes for absent pages, in each of
thousands of processes.

## What was chosen

The node keeps one stamped copy of each page and merges into it all that it learns: grants, local releases, fetches.
Whatever changes a page puts the workers that have it *behind*. An acquire's answer disposes of all the pages that its
worker is behind on, whichever lock changed them. A page is dropped at most once for each time it was shown, so the
cost is constant, amortised. Workers know nothing of clocks. They keep stamps only for their own unsent bytes.

A worker may thus be shown more than its lock carries. A program without races cannot tell.

## What was rejected, on paper

- **Sending unlocked writes to the node at once**, which would leave the worker with no stamps at all. If the worker
  then dies, its node alone has bytes that were never published. A survivor on that node redoes the work, stores the
  same values, and its diff is empty. So only bytes that are sure to be kept go into the node's copy.
- **Sending a surrendered exclusive page as written in full.** Another worker may have an unpublished byte on it from
  before, which the page's later stamp would bury. The home's stale copy is an exact twin, so the home makes the diff.
- **Condition queues at the mutex's home**, riding on releases. It saves a round trip in each wait and each signal,
  but signals made without the mutex need a second mechanism. A queue at the variable's own home needs one. The round
  trips are a real cost, and are still there to be won.
- **A publishing flag that travels with the token.** A signal made just after an unlock has no token to mark. The flag
  is a fact in the registry instead, which costs one round, once for each mutex.
