# A flooded machine is not a dead one

## The problem

While 8,192 workers wrote 64 GB at once, with a timeout of 1 s, three living machines of 64 were dropped, in one run of three.
Their workers were lost for no fault at all.

## Finding it

The first guesses were about the processor: [the thread that excuses a busy node](18-busy-is-not-dead.md) shares a core with 32
workers, and a virtual machine can stand still while its host [finds it memory](58-fresh-huge-pages.md). Both were wrong, as far as
could be measured. On 16 machines, a probe on every core never waited 0.2 s, and that thread was never late. Nor did 512 MB written
on two cores drop anybody.

Limiting one machine's network did it:

| One machine of 16, while 6.5 GB are written | Longest silence that it came back from | |
|---|---|---|
| 500 Mbit/s | 0.5 s | kept |
| 120 Mbit/s | 0.65 s | dropped |

Its nodes' heartbeats came late *together*, so they were queued, not lost. A machine has a thousand connections at 256 nodes, and each
starts with ten packets, whatever the others do. Where the queues are deep, the heartbeats behind that burst wait for seconds.

The machines of the first run were not being watched, so that they fell to this is likely but not proved. That run sent 11 GB
twice, and a run that lost nobody 25 GB, which fits: bulk is sent again after half a second.

## The options

- **More heartbeats** when they go unanswered. They would all be behind the same burst.
- **Mark heartbeats as urgent.** Only if every queue on the way honours the mark.
- **Less bulk on its way.** That bounds a machine's own queue, but not the one in front of a slow machine that all others write to.
  It would take credits from each receiver, and a round trip more for every transfer.
- **Count any packet as a sign of life** at the voter. It gets one 256th of a flooded machine's packets, which can be one in 20 s.
- **Let whoever gets the bulk say so** (bc55a8f). Built; the others were rejected on paper. Somebody is always at the head of a
  queue that drains. Each heartbeat names the machines whose bulk has come since the last, and a voter excuses both ends.

The excuse holds only if *all* of a machine's nodes are late. Otherwise a dead node could hide behind its neighbours' traffic. A
machine that dies sends no more bulk by the time that it is late, so on a clear network deaths are noticed as soon as before. (During a flood,
[they took up to 6.5 s](50-independent-check.md#the-last-run).) And the excuse renews no lease: a
flooded machine's workers stop, which is what drains the queue.

Two more things followed. A complaint about a link counts for nothing while either end lacks a lease, since all its links are
slow then. And a node that sees bulk arrive slowly waits longer before it sends any again (44a8160).

## Measured

Six machines in network namespaces, as 24 nodes, one of them behind queues of 4 s. Each rank publishes 2 MB. One run at an MTU of
9,000 and one at 60,000, on a machine that was busy with other work:

| | before | excused | and slower to send again |
|---|---|---|---|
| 96 ranks, 60 Mbit/s | dropped; dropped | 32 s; 31 s | 24 s; 23 s |
| 48 ranks, 30 Mbit/s | dropped; dropped | 42 s; 46 s | 38 s; 46 s |
| the same, and the slow machine is the first | another was dropped; the same | 40 s; 44 s | |

On 16 real machines with one at 120 Mbit/s, an MTU of 1,500 and half as much to write, nobody was dropped. The first row is now a test. At 24 ranks, or fewer connections, the old code passed too.

## What is left

A machine whose round trip stays above 0.8 of the timeout for 30 s gives up by itself. At 30 Mbit/s, round trips outlast the 3 s
that a connection is given, so 100 MB went twice, and one run in two advised opening a port that was open.

## The audit that failed

That run also reported 354 wrong answers. `bench --fill` expected the filling of every rank, even of one that died before its first
barrier, which nothing promises. Killing a node during the filling gave 28 such complaints on one machine. Now the living write a dead
rank's rows again before they start (6628963), and the audit, which excuses nothing, is unchanged. The 354 themselves were not
kept, and cannot be examined.
