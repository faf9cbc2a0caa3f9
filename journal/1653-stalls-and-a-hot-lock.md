# Stalls without a fault, and a hot lock's first seconds

## The question for real machines

On 64 machines as 256 nodes, `records` [stood still](1532-saved-sections-on-64-machines.md) for 0.2 s every 1 to 3 s, and `hot` had lost a quarter or more.
Are the stalls moves of lock homes or false suspensions, and what do those gain? Is the loss that of handshakes, and does it end with them? One machine has neither unequal speeds nor cores for 256 nodes.

The machines were virtual, with four cores and speeds that differ fivefold. The builds were `quick`, the mode `continue`, and every run passed its check.

## The stalls

These are single runs of one build with parts switched off: spread `records` at Zipf 0.5, 8,192 workers, `--failure-timeout 2s`. A stall is a spell in which a tenth of a second made under half the mean.

| Offered 140,000 a second, for 20 s | Stalls | Wait p99, s |
|---|---|---|
| as it was | 11 | 3.4 |
| no balancer | 2, of one false suspension | 3.4 |
| nor suspension | 0 | 5.0 |

So they are the balancer's. Among 64 machines some are always 2 ms behind for two seconds. At the peak it made 257,000 and 245,000 sections a second, against 265,000 and 253,000 without.
Between its stalls it made about 280,000, so moves do help if they are rare.

| Option | Verdict |
|---|---|
| Remove the balancer | Not built. It would lose that gain, and the relief in a small job |
| Move a home without an epoch for all | Not built. It is the real cure, and a new protocol |
| Move only once some machine has been behind for a second for every four machines | Chosen. A job of eight is as it was. In a large one a slow machine is relieved later |

| A second rental, alternating, 18 s | Stalls | Wait p99, ms | Longest, s |
|---|---|---|---|
| before | 13; 8 | 251; 897 | 2.0; 7.2 |
| now | 1; 1 | 325; 181 | 2.2; 2.4 |

The peak was not run again.

**A p99 of seconds is not from the stalls.** In the first rental two machines made 970 to 1,510 sections a second of the 2,190 that their own workers were offered, with the balancer or without. Their workers are 3% of all.
The median machine's p99 was 0.3 to 0.4 s. We take that to be the queue at the busiest locks, the first of which is offered 500 sections a second. The aim of 50 ms is still missed.

## The hot lock

Its token waited for a handshake at nearly every node of its first round, at about 100 sections a second. Greeting 48 nodes for each token, and not 4, did not help (760 a second), since a node has had no token until its turn.
So a node of ranks now greets up to 128 others at the start, which among 256 is every pair. That only wins back what [lazy greetings](1540-the-roll-call.md) had lost.

| 500 workers, 6 s after 2, alternating | Sections a second | Longest wait, s |
|---|---|---|
| before | 1,320; 1,725; 1,995 | 2.7; 2.0; 1.6 |
| now | 2,295; 2,083; 2,326 | 0.28; 0.32; 0.26 |

A threads program keeps the cheaper start, and so on over 65 nodes its first round of a hot lock is still slow.
