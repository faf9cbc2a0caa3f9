# Loans from the start, and for good

## The problem

After a machine lost power, the rate on 64 machines took 3.7 and 5.9 s to return to 90%. The plot showed a second standstill
just after the first, and then a slow curve. I had put that down to the 2 GB being copied. But the curve's time constant was
about 12 s, which is how long a node takes to meet 20,000 locks again. A death is announced after a round, that was the
job's first round, and so every lock folded: up to five million notices, and then as many fetches.

[Loans](06-loans.md) exist to avoid just that, but a lock earned one only in its second round, and forgot it in a new epoch.

## The options

**No round for a death.** Then a dead worker's saved writes could not be read without their locks once it is known dead, and
the job's first barrier would pay the same price anyway. Not built.

**Borrow at the 32nd release, by folding** (ac3aa25). Few nodes have the page yet, so the notices are cheap. At its second
release a lock tells its page's home that it writes there, so that neighbours are known by then and packed pages are not
lent. It lost on bytes: a page of zeroes is free to fetch, and a folded one costs its record to every node. Wire bytes per
changed byte rose from 4.6 to 5.2 on 64 machines.

**Borrow without folding** (2207d73, kept). The loan is a change of lender and nothing else. 4.54, against 4.50 with no early
loans, on 32 machines. Loans also outlive epochs now.

| One run each, thousands of sections a second | before | first tenths of a second after the standstill |
|---|---|---|
| 32 machines, one loses power | 240 | 8, 64, 164, 212, 223, 225, 227 |
| 32 nodes on one machine, in steps of 0.3 s: without early loans | 228 | 4, 15, 207, 204, 205, 204 |
| the same, with them | 240 | 3, 87, 291, 264, 254, 263 |

On a machine of its own that last comparison showed nothing. Over the 3 s after a kill, three runs each kept 0.66, 0.27 and 0.45
of the earlier rate without early loans, and 0.45, 0.54 and 0.43 with them; the rate drifted too much in both. With 32 nodes
there is little to fetch again. [Entry 140](140-the-figures-of-0.1.md) has the runs with 256.

## The same trap, once a term

With a barrier every 100 ms, the rate on 32 machines climbed to 176,000, fell to 67,000, and climbed again, every 6.4 s. That
is the loans' term of 64 rounds: all folded in the same round, and every node fetched everything again, in less time than
it takes to warm up. Now a lock that is busy halfway through its term asks whether it is still alone on its page, and if so
the term starts afresh (e7e3c81). On one machine, with 32 nodes and 1,024 workers, alternately:

| | sections/s | wire bytes per changed byte |
|---|---|---|
| a fold each term | 154,100; 202,400; 206,400 | 4.77; 4.65; 4.64 |
| terms extended | 201,900; 218,100; 221,400 | 4.16; 4.15; 4.15 |

## A lost write

Borrowing without folding lost saved writes with `--data`, for a quarter of an hour of the history. A change whose pages
are all scratch is not logged to disk, and a change with no pages passed for one. A resumed job then did not know that the page
was lent, merged its stamps below the horizon, and the lock's older bytes lost to them. The simulator found it at seed 989
with `--disks`, which I had not run before committing: the change seemed to have nothing to do with disks. 0a59625 fixes it.
