# Drafting in rounds

## The problem

A draft had one round, and left out whatever a worker could write. A `main` that has filled an array keeps that right, so the array was copied in the pause, or sent in it. On 64 machines the 63 GB `survey` stood still for 77 s.
The next attempt was then put off for sixteen times that pause, and so never came.

## Closing pages

| Option | Verdict |
|---|---|
| The node takes the right to write cold pages away, as `evict` does | The plan. But a worker gives pages up only with its next answer, and one that computes or sleeps asks for none. Not built |
| **The worker closes its open pages as it prepares** | Built. It keeps its grants, so a page is opened again by a fault that asks nobody, 16 MB at a time. A revived worker has none open either, so no new state can arise |

Only a worker with 4 MB open does so. Every later checkpoint gains too, since an array that was filled once is no longer compared each time.

## When the rounds end

`restart/rounds.rs` forecasts the pause from each member's pace in its last draft, separately for what it keeps and what it sends. An untimed link counts as 12 MB/s, so that 6 MB for it are drafted, and thereby timed.

- **Half a second** is short enough, where the plan had 2 s. Rented machines lose up to 90% of their time for seconds on end, and a pause waits for the slowest of 64.
- **Hot pages.** If three quarters of a round are written again by its end, those pages are left for the pause, in later attempts too. To leave out all that the node sees as habitual would have been wrong for a ring of snapshots, which is rewritten far more slowly than it is drafted.
- **Throttling.** If the rounds do not shrink and 30 s are at risk, first touches are held to a quarter of the rounds' pace. Half would take twice as long to converge. Throttling from the first round would slow a burst that ends by itself.
- At most ten rounds are made.

The interval now goes by the shorter of the last two pauses. The first attempt begins by 30 s if its guessed cost is over 4 s, and that guess is renewed every 10 s.
