# Five late bugs

Two came from long runs of the simulator, and three from [the independent check](650-the-check-of-0.3.md), which has one more.

## A barrier that passed without a dead writer's diff

**A wrong byte,** in 1 of about 11,000 seeds of `--halos`. A node at a mesh's barrier waits for a marker from each node that has sent it updates. It did not wait for a node that had been dropped, on the ground that a dead owner's
loans have ended. That was written before pages had several writers. If the dead node was a writer, the owner let its workers go on without the last diff, until the job ended a moment later.

The exception had a reason: a node whose workers have all left may be dropped, and the job must go on.

| Option | |
|---|---|
| Wait unless the dead node's workers are known to have left | A node does not know who the other members are |
| **Always wait, and let no worker leave until its markers have come** | Chosen. A closing mesh already waits to hear from those that it signals, and now also from those that it has had updates for |

## A large section's block that had been forgotten

A fault looked up each block that its section had sent for, and a sweep could have forgotten one since. The node aborted. It took `--limits shrunk`, and with `--restarts` about 300 seeds, which is more than the tests run.

## A load that could never have both its pages

A node that is short of memory keeps its last 256 blocks. But it counted the blocks of sleeping workers among them, which it cannot evict. With enough of those, the only block left to evict was the one just granted, so a load across
two pages faulted for ever. Now a block stays until 32 more faults have come. We first thought of protecting the blocks that had joined the queue last, but blocks that cannot be spilled join it again and again.

## Going back took 20 s and more on 64 machines

Wardens choose the next incarnation by Raft, whose messages ride in their beats. The simulator's jobs have a few machines, and no real job of 64 had lost one since Raft replaced our own consensus. Two things multiplied.

- Any message of Raft's made its warden beat to all 63 others, and each of those composed a successor anew.
- Every member proposed at every tick, and the leader sent each proposal to all.

The leader was then not heard in time, and stepped down, term after term. Now such a beat goes only to its receiver, a member composes only when it may propose, and it may do so once in as many ticks as there are members before it.
To let only the leader propose would be simpler, but a leader that is cut off from one member may never know enough.

| 64 launchers on one overloaded machine, with a failure timeout of 3 s | From the kill to the restart |
|---|---|
| Before, six runs | 12 s to over 45 |
| After, three runs | 3.5; 3.6; 3.5 s |

The two changes were not timed apart.

## A section's store of the value that its file had

**A wrong read, with no fault,** under `continue` only. A thread that syncs a mapped file within a section lists its unsaved bytes, so that other threads do not write older values back. It listed only the pages that it
had to write. So suppose that the file has 0, the thread publishes 1, and then stores 0 in a section and syncs. Nothing differed from the file, and nothing was listed. Another thread's `msync` then put the 1 there.

Every page that is synced is now listed. The tests' bytes had only ever counted up. The check's client steps up or down, and still met this in only 5 of 13 runs. It was first seen during a cut link, so we looked for it in the notices, in vain.
`stored-again` in `kept_in_file.c` fails every time without the mend.
