# Packets that say next to nothing

## The problem

On four-core machines the rate follows the number of datagrams, and [the floor's five](67-nothing-else-in-a-turn.md#what-is-left) cannot be had for less.
The counters of 64 machines showed 6.5 for each section of `records`, and 13.8 for `scatter` with its audit. Two kinds carried almost no news.

**Confirmations.** Every 20 ms a backup told each of its eight primaries how far it had come, in a datagram of its own.

**Questions about pages that had not changed.** A lazy grant named a lock's changes as runs of pages, and a run stepped over gaps of up to 64. So after
a few dozen sections of `scatter` it was one run, over all 781 pages. Every fault then asked the lock's home, which mostly answered "nothing".

## Confirmations

**Send them less often.** A primary that has not heard must give its next acquirer unsaved bytes, and a section that only reads then waits for
four more messages. Every job would pay that, also one with no packets to save. Not built.

**Let them ride** (b6a0760). At the tick a confirmation is set aside, and leaves with the next message for that node, or by itself two ticks later.
Two nodes of 256 exchange a packet about every 40 ms anyway.

That first version made idle nodes wait too, for packets that never came. A golden trace showed a barrier two hops longer, and a story
in which a lock borrows its page just before a crash failed. The story stayed as it was. Now (d87a716) confirmations wait only on a way that some other message
has taken since the last four waits in vain, and both are as they were before.

## Naming pages

A run that spans at most 6 MB, and of which at most three quarters changed, now comes with a bit for each page (296a156). For `scatter`
that is about 110 bytes, which is about what the question and its answer took. Runs of single pages would take nine bytes each.

The gain fades as a lock's pages fill up, and comes back with each barrier, which folds them. A job that rewrites all of a lock's pages between
barriers gains nothing.

## Measured

16 machines as 64 nodes, with 2,048 workers, in turn on one rental. Runs of 3 or 4 s, over fewer locks than usual so that they warm up as
fast as on 64 machines. This is the first version of the riders.

| | sections/s | datagrams a section, whole run | wire bytes per changed byte |
|---|---|---|---|
| spread `records`, 5,000 locks: before | 100,100; 97,900; 100,300; 103,800 | 6.53 | 4.55 |
| after | 101,300; 101,600; 103,200; 104,500 | 6.31 | 4.51 |
| `scatter`, 2,000 locks: before | 61,400; 61,100; 60,700 | 12.98 | 6.07 |
| after | 66,500; 66,700; 66,000 | 11.24 | 6.11 |
| `records` with barriers: before | 73,800; 68,300; 74,600 | 6.41 | 4.96 |
| after | 63,600; 70,800; 68,400 | 6.35 | 4.98 |

The last two "after" rows also had [early discards](69-cold-code.md). So the gains are 2% and 9%, and the last row was 6% slower. With the riders as they are now, on another rental, it was level: 93,500, 102,400,
113,500 and 120,900 before, and 100,200, 109,700, 108,500 and 113,500 after.

On 64 machines, together with [a better build](69-cold-code.md), `records` went from 6.5 datagrams a section to between 6.1 and 6.3, and `scatter` from 13.8 to 11.9.
[Entry 140](140-the-figures-of-0.1.md) has the rates. Both still miss their aims.

## Not built

- **Fewer backups for each primary**, so that releases batch. A dead node's load would then fall on fewer survivors, and the slowest node sets the pace.
- **Pushing a popular page to the nodes that lack it**, as a rider. It would spare each node its first fetch, which by calculation is a third of a datagram
  in the window that is measured, and falls towards nothing later. But it pays only for pages that are nearly empty, as this benchmark's are and a real job's are not. And the gain
  would be small: a run with three times the warm-up was no faster than the best of the others.
