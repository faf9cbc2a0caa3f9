# Notices that leave together

## The problem

On 256 nodes, a run of `records` [sent 0.6 to 1.1 million packets again](462-the-peak.md), against 9,000 in version 0.2, and all after its window. That is where the audit's barrier has its round.

Version 0.2 left a lock's bytes with the lock, and told the page's home so. Since that mechanism was removed, a round writes back every lock, and each write sends a notice to every node that has the page.
The 78 write-backs that a home gets come from as many nodes, and are confirmed one by one. So it sent up to 78 waves of 255 packets, and each was answered: 40,000 packets from each node, where `wire_floor` sends about 8,000 in a second.
Queues then presumably outgrow the timeout, and each of a node's 255 links sends again up to twenty times in a second.

## The options

| Considered | |
|---|---|
| Bring back the old mechanism | About 550 lines. It would also spare the fetches after a round, which this does not |
| Have a backup confirm write-backs only at its tick | Every barrier after a section would wait for ticks, 160 ms on 256 nodes |
| Park write-backs while many notices are unanswered | Most are logged before the first notice leaves |
| Hold notices in the home | They would change places with its other messages, and every proof about pages assumes that they do not |
| Send again less eagerly | It treats the symptom, and the rate of retries is what tells loss from a partition |
| Nagle's algorithm, for notices only | **Chosen** |

A notice is answered at once. So a second one for the same peer is put on its link, and the link is not woken: it leaves with the next packet, at the latest when that answer comes. Order is kept, there is no timer, and to the protocol it is a slow link.
It applies only while more than 16 peers owe answers, so a halo or a small job never waits.

## What it gains

16 machines as 128 nodes, with 2,048 workers on 10,000 locks under `continue`, in a `quick` build. Each machine then has as many notices to send as one of 64 has with 20,000 locks. There were two barriers after sections, and nobody died. Single runs, both right.

| | Packets sent again | Detours begun | The barrier in the window, median, ms |
|---|---|---|---|
| before | 38,845 | 84 | 270 |
| after | 1,210 | 0 | 201 |

It had not been run on 256 nodes at the time of writing. On 64, runs of `records` with only the audit's barrier now send 33 to 235 packets again.
