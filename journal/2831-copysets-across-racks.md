# 2831. Copysets across racks

**The problem.** A machine's backups were on the next 8 hosts, and under `restart` on the next 16. The voters were the first five. So two neighbours that died together ended any job, and so did hosts 0 to 3 even with five copies.

**The choice.** The machines stand in a ring, rack after rack, or in the list's order if no rack is known. A copy goes to the machine opposite, or to one beside that. One rule serves both cases, and both `continue` and `restart`.
Where racks are so uneven that the opposite machine is in the same one, the copy is dealt round the other racks.

| Fatal pairs with two copies | 16 machines | 64 | 256 | 1,024 |
|---|---|---|---|---|
| All pairs | 120 | 2,016 | 32,640 | 523,776 |
| Before, `continue` | 120 | 512 | 2,048 | 8,192 |
| Before, `restart` | 120 | 1,024 | 4,096 | 16,384 |
| Now, either | 24 | 96 | 384 | 1,536 |

| Option | Verdict |
|---|---|
| One partner for each machine | Half as many pairs as machines. But the partner then serves twice its shards until the job ends, and one link carries the whole repair. Not built |
| Partners that back each other | Chosen. Three partners are three fatal pairs for a machine, where three that it backs and three others that back it would be six |
| The copysets of Cidon and others, from random permutations | They need a remainder rule where the count is no multiple of the copies, and say nothing of lists without racks. Not built |
| Keep repairs within the copysets | A death would be repaired by three machines, not by all. The window for a second death would grow by more than the pairs shrink |
| The racks as a field of the job on the wire | A request to join has the job in one packet, and `--data` has it on disk. So they travel only in a node's plan, and differing racks show as differing commands |

A list of five or fewer without racks is as it was, since each machine is near every other there.

**What a return needs.** With three racks, the loss of one leaves three of five voters in another. When the first came back nothing moved, and the loss of that second rack blocked the job. So the leader now moves a voter out of a rack that has a majority.
Likewise a share that moves to a machine in its holder's rack gets a third copy until the next checkpoint.

**Shares.** Every member is told of every share. Beyond 256 machines each now begins with fewer than 16, down to 4, so that there are about 4,096.
