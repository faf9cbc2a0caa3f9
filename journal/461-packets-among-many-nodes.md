# Two packets that a large job can do without

## The problem

Spread `records` on 256 nodes sent 4.7 bytes for each that it changed, and the aim is 4.4, or about 1,400 for a section. The five packets that it needs have 1,315.
A section cannot share packets there, since two nodes seldom have two things to say to each other at once.

## A catch-up that the token overwrites

A token brings the changes since some clock, and can be passed on only to a node that has all before that. A node that lacked more was sent a *catch-up* when it joined the line. We had thought that rare, since the locks are many.
But with 8,192 workers at Zipf 0.5, one token in eight comes straight from another node. About half of those nodes knew less than the one before, and were sent the whole record twice.

Yet the first node had nearly always been sent all that there was: nothing in the lock's state was as old as its clock. The home now notices that, and has the token say so. It costs no byte.

32 nodes 20 ms apart, 1,024 workers, 3,000 locks at Zipf 0.5, under `continue`:

| | Bytes of grants a section | Wire bytes for each changed |
|---|---|---|
| before | 417; 416 | 4.85; 4.84 |
| after | 371; 372 | 4.65; 4.67 |

[Whole records in tokens](202-which-lock-mechanisms-stay.md) had done something like it, and were removed for gaining nothing. That was measured on 8 nodes, where few locks of `records` have a line.

## Confirmations

A backup tells each of its eight primaries how far it has come, once in a tick. That is 400 packets a second from each node, whatever the job's size, or a third of a packet for each section on 256 nodes.
[Letting them ride](68-packets-that-say-nothing.md) on other packets needed a mechanism, which [was removed](202-which-lock-mechanisms-stay.md). Now they wait one tick for every 32 nodes, so small jobs are as they were.

The price is that a primary merges its unconfirmed releases into each grant for longer, and that a section which only reads them asks for word of their saving. The first is bounded: 16 saves are confirmed at the next tick.

## What is left

A node's first section under each lock also fetches its page, in two packets. 256 nodes and 20,000 locks make five million such pairs, so a run needs about a minute before most are past.
[The figures](462-the-peak.md) say how long each run was warmed.
