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

## What the first runs showed

| Job | Before | With rounds |
|---|---|---|
| 550 MB on six posed machines, on links of 200 Mbit/s: the pause | 20 s | 0.05 s |
| The 63 GB `survey` on 64 machines, once: the longest pause; its whole model is saved at | 77 s; never | 1.2 s; 79 s |
| 38 GB of snapshots that are rewritten every 6 s, on those: the first pause | 4.4 s | 2.0 s |

Those have all the changes of this entry and the next two, which were not timed one by one. Two guesses were wrong.

- **The snapshots' later attempts took ten rounds that gained nothing,** and paused for 5.9 s in all. One starved machine's ratio had made every machine's pages hot, and the rounds then went round the rest of the rings.
  Pages are now judged for each member. Rounds end when they do not shrink and mostly read pages again, which no throttle can help, or when the hot pages would take twice as long as the rest.
- **A barred job's early checkpoint had no draft,** so that it would be whole soon. After `survey` had lost its checkpoint for want of memory, that was a pause of 32 s. It now drafts if some machine has 400 MB, unless anything but memory has put an attempt off.

With the mends, `survey` lost `main`'s machine during its fill and paused for 1.6 s at most. The snapshots had not been run again when this was written.
