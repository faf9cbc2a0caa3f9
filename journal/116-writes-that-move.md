# A busy lock whose writes move

## The problem

With 500 waiters, appending to a ring was much slower than rewriting one record, because holders fetched pages inside their sections while
the whole line waited. Reading the code gave three reasons, and fetching ahead alone would have met only the first.

1. Nothing predicted the next page.
2. A token that had more than about 2 KB of saved bytes only named their pages, among them the very page that was being filled.
3. Those names were joined into one extent with the latest clock. It never expired, grew to cover the ring, and so put gaps into whatever had been fetched.

## The choice

A token that is handed on now keeps the bytes of the pages that its last section wrote, and up to 32 extents stay apart so that each can
expire. The token then shows by itself whether the writes are moving, and which way (`lock/front.rs`). The node that has it knows how many turns it
has yet to give, and so tells its successor which pages to fetch, with the message that already served for a lock that is new to a node.

The home could have said so when a node joins the line. But it knows neither the waiters ahead nor the unsaved releases, so every node would
have read most of the ring on every lap. That was not built.

## Figures

`bench hot --ring 1M`, 500 workers on 16 machines posed by `far_apart`, 2 ms apart, on one machine of 32 cores at a load of 85 to 110.
Four pairs of runs of 5 or 6 s, alternately. The last three runs after also have the biased locks, which came meanwhile.

| | sections/s | p99 of a section, ms | longest wait, s | wire bytes for each changed |
|---|---|---|---|---|
| before | 796; 1,293; 1,115; 1,011 | 11.4; 8.8; 10.8; 10.9 | 0.83; 0.47; 0.55; 0.64 | 3.4 to 4.2 |
| after | 1,364; 2,484; 1,647; 1,647 | 3.4; 1.3; 3.6; 2.8 | 0.73; 0.35; 0.51; 0.57 | 4.3 to 5.0 |

Straight after the run of 2,484, one record made 2,564. So the ring then cost little more than the hand-offs themselves.
On loopback, where a fetch is cheap, 16 nodes made 2,894 before and 3,093 after. In 45 s on 8 nodes, no node's memory grew by a megabyte after the first 10.

A jump, as at the end of the ring, costs fetches in sections until two pages have been filled again.
