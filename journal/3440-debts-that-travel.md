# Debts that travel with the token

## The problem

`benchmarks/habits.c --work 3`, *stock*, takes one to three locks and changes a two-byte cell in each of seven packed columns. 72% of its releases are [loose](2710-debts-and-bindings.md).
So each token waited at the gate for a write-back of six hops: 3.7 round trips for a move, where a queued token needs 0.5. Everyone in its queue waited too.
Paying earlier gave 3.1. Skipping the gate, which is wrong, gave 0.6, and so bounded the gain.

## What was built

Where unlocks run ahead, a token that has a successor leaves at once. Just ahead of it goes a list of what it would have waited for: each lock, the clock of its last loose release, and the pages that those releases changed.
The successor makes gaps of the pages, and owes the debts. Both nodes ask for the write-backs.

The gate stays for a token that goes home, for over 64 debts, for a debt in over 16 blocks, and in jobs whose unlocks wait for their saves.
A token that waits to go home still leaves as soon as another node asks for it.

## Why it is safe

This was worked out before the code. Call a loose release *due* at a node if one of its workers may have to see it. Until it is written back, two things hold there.

1. The node's pages have its bytes, or gaps for them.
2. The node owes it, and its debt lists all its pages, or knows that it does not.

Before, a release became due only where it was made or its own token came, and both held. A carried debt establishes both too. The receiver is then in a state that it could already reach:
one of its workers took that lock with a lazy grant, and handed the carrying mutex to a neighbour. So every rule that was right for neighbours is right here, provided that it looks at the debt and not at the token's own clock.

| Way | Why it holds |
|---|---|
| A third node, by the same lock or another | Debts are the node's. Any token that is unlocked later carries them on, or waits. Their pages come from the debt, so a node passes on what it never read |
| A token that no worker takes | It counts as unlocked at the moment when its debts came. Otherwise a timed-out waiter's node would shed them |
| A token that goes home, or that a try sends there | It waits at the gate for carried debts as for any |
| Semaphores, atomics, files, creating and ending threads | Each is a publication, which pays every debt of the node, now through the debt's clock. The worker has used the carrying lock, so it does not skip that |
| Joins | The joined thread's end was such a publication |
| Condition variables | The woken thread takes the mutex, whose token has the debts |
| Barriers | A member that has held a lock asks for a round, which writes back every lock. On a seat the team shares its node's gaps, and owes a publication |
| Checkpoints | They end with a round. The checkpointer reads gaps like any worker. Nothing of this is stored |
| Pages that a worker has open | The gaps are made before the token comes, and the acquire takes those pages away. A store of the value that a stale copy has cannot be missed, since there is no such copy. A neighbour that has not synchronised may go on storing, and bytes are merged around its stores as a token's are |
| Owned and borrowed pages | A gap sends an owned page home and drops a borrowed one. No page is claimed, borrowed or stored to by a large section while it has a gap or a lock's bytes |
| Bound pages | A release that is not loose needs no debt, as before. A breach names the locks of a page's gaps too |
| Eviction and sweeps | Bytes that were read leave gaps again. A gap is forgotten only when its lock is written back through it, and a lock is not forgotten while it is owed |
| Freed pages | A gap may name an earlier life. Tombstones sift what it brings |
| A new epoch | A lock whose token was out is not granted until recovery has written back all that may be loose. That covers lost lists |
| A release that dies | It can only with a machine, which ends such a job. That is why `continue` keeps the gate |
| Waiting for ever | A gap is read once its release is saved, so the sender submits all that it names. Nothing there waits for a holder |

## Choices

**Names, not bytes.** A node often lacks a debt's bytes, so names are needed anyway. And the write-backs make the same pages stale, so the holder fetches them in any case, while it reads the gaps.

**Each node gathers a debt's pages itself,** from its own loose releases and from what the lock's token tells it. So neither the token nor the home keeps more, and a lock that is bound sends no byte more.

**The receiver asks for payment at once.** Otherwise nothing tells it that a debt is paid, and the debt goes round every node. A home answers such a `Pay` at once if the lock is written back that far,
and otherwise with the batch that does so. Before, each request began a new batch, and wrote the lock's newer bytes back too.

**A paid debt's gaps are forgotten.** Each would cost a request at the next fault, and keep its page from being borrowed or owned.
