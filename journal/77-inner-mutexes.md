# Handing data over from inside another lock

## The problem

A producer holds lock A, fills an item, and announces it through mutex B and a condition variable. The item's bytes were bound
to A alone, and a publication left out whatever was written under locks still held. So the consumer read the old item,
under `auto` and under `release` alike. The program has no race. GNU `sort` does just this: it updates a node of
its merge tree under that node's lock, and queues the node under another.

## Why the tests missed it

The rule was written down, and the simulator's oracle was made from the rule. So both agreed that the consumer was not entitled
to the item, and the oracle kept its random programs from counting on it. Nothing compared the rule with POSIX, and none of the
threads programs that are compared with native runs handed anything over while it held a second lock.

## The options

Only the last was built.

**Publish the outer section's bytes as if they were unlocked.** A's next holder gets what is newer than its clock from A's
own state, so the bytes would have to go with A later as well, and a death between the two would leave A's state behind its pages.

**Always save the outer section so far,** as a barrier inside a section does. Then a worker that dies holding A leaves half
a section behind, at a place that its author never thought of as a save. That breaks promise 3 for exactly the programs that
rely on it.

**Save it, unless the job outlives its workers.** Where a death ends the job, nobody is left to mind half a section. Elsewhere
the writes are held back, and the job warns and names both locks.

## What it costs

One more release, and only when it is needed. Each section knows whether something was written while it was the innermost, and
not saved since. Hand-over-hand locking, and an outer lock under which nothing was written, cost nothing more and earn no warning.
The outermost such section has all the later writes too, so one release serves however deep the locks go. The runtime's own
locks, such as the heap's, never do this.

## The oracle

Under `auto` a mutex begins to publish on one node before the others hear of it. The oracle therefore has a third case beside
saved and open: writes that *may* have been saved, which others may see and cannot count on. The first version let the joiner of
a thread that ended in mid-section count on them, and seed 273 said so at once.

Only one seeded job in twenty stops on a death, and so meets the new rule. With that changed for the occasion to all of them,
2,000 seeds passed without faults and 4,000 with.

The oracle also excused a lost page after two rewrites, where the memory model and the nodes both say three. It now says three.

## `sort`

GNU sort 9.1 with `--parallel=8` on three nodes now sorts a file of 100 MB to the standard output, with the same bytes as natively. It took
54 s against 2.2 s, on 32 cores at a load of about 60. Its threads take turns at the last merge, and each fetches the whole text a page at a time.

That was luck in part: it has a race, which [entry 160](160-serial-sections.md) deals with.

Threads used to write each line of `stdout` by itself. They now buffer as their creator does, and every synchronisation still flushes.
On 20 MB, in turns and at a load of 75, that took 12.5 and 17.4 s against 23.7 and 24.7 s.

Two uses stop the job, with the reason. With `-o`, `main` moves the file to descriptor 1 and the threads write there. When the input
does not fit its buffer, as with a small `-S`, the threads write to a temporary `FILE` that `main` opened.
