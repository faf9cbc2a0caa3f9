# A section's usual pages, together

A section on packed fields met seven stale pages one after another, and those that had come went stale again while it waited for the next.

A token now names the pages that its lock's last two releases both changed, up to 48. Its home remembers them past a write-back. At a section's first wait its node sends for those of its eight innermost locks, and grants each as soon as it is valid (`page/user/due.rs`).

Figures are single runs, as in [3430](3430-fetching-while-a-node-waits.md).

| Waits for pages in a section | Awaited | Quiet |
|---|---|---|
| Stock at the start | 2.4 | 3.2 |
| Stock at `07f6bee92`, where debts travel too | 1.25 | 2.7 |
| The same with `--depots 200`, so that locks have a history | 0.63 | 0.84 |

In the stories of `scripted/usual_pages.rs` a record of three pages waits once. Each of the naming, the fetching and the early grant has a planted bug, with which it waits more often. Most of stock's 12,000 locks are taken for the first time, and nothing names their pages.

| Choice | Other way | Why |
|---|---|---|
| Fetch at the first wait | at the grant | No later, and an inner acquire may come between and void them |
| A real grant, of which the worker hears at its next fault | a list of pages that have been valid | A barrier on a seat or a bias synchronises without asking the node. Only a grant is taken back then |
| Taken back at any other request or interrupt | told with every answer | A strict job must know who may read a page before it changes |
| One enum on the token for usual and large pages | a field more | That byte put `budgets::scattered_records` over its budget |

`COPIED_AHEAD` is gone: whatever recurs is copied at the grant.

## Records that straddle two pages

A fifth of rain's patches do. A node learns how near to an edge such sections first fault, and then fetches the neighbour too (`page/user/straddles.rs`). Rain's quiet sections went from 1.16 to 0.99 first uses.
