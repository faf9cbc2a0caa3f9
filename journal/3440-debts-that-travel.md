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

## Testing

The simulator has a new kind of program, `--depots`: nested locks over packed cells, with hubs, stray stores, timed locks, publications and barriers. A third of its seeds have faults, and a third checkpoints and restarts.
The older kinds reach the path too, but catch its bugs less often: a page left unnamed failed 2 of 200 ledgers.

| Planted bug | Seeds of 90 that fail: usual limits, shrunk | Story |
|---|---|---|
| A page is left unnamed | 10, 2 | |
| Pages that a token told of are left unnamed | 8, 2 | |
| A debt travels though it has too many blocks to name | 1, 4 | |
| A carried debt leaves no gap | 35, 20 | yes |
| A carried debt is dropped | 3, 1 | yes |
| An older debt of the lock hides a newer | 30, 12 | |
| A token that no worker takes sheds its debts | 2, 0 | yes |
| A payment closes a later debt's gaps | 1, 0 | |
| A home takes an older payment for a newer | 44, 23 | |
| A publication leaves carried debts | 0, 0 | yes |

Before it was merged, these passed with no failure.

| | Runs | Debts carried |
|---|---|---|
| `--depots`, with both limits, 3,000 of them with signals | 15,000 seeds | 478,000 in the first 12,000 |
| The other kinds | 6,000 seeds, and 4,000 afterwards | |
| Random programs, with `stop` turned into `--run-ahead` | 500 | 14,000, in 158 jobs |
| Jobs on real processes that recorded each access, with nested locks and packed cells, most under faults | 123 | 168,000 |

`tests/programs/threads/gossip.c` passes news from lock to lock on real processes, and by semaphores, atomics and new threads. Its test passed 100 times under load. The simulator has no strict jobs: only the recorded jobs, of which at least two were, and the random programs reach those.

## What it gains

The machine had three to eight times as many busy processes as cores, so the first table is of the simulator, which has no noise. It ran stock's shape for ten seconds, after five of warming, on 16 nodes of four workers that were 20 ms apart.
It had the fetching of [3430](3430-fetching-while-a-node-waits.md), no sealed pages, no table of tariffs and no checkpoints. *Traded* is `--traded 1`: depots swap their cells, so no cell keeps its lock.

| | Stock, gate | carried | Traded, gate | carried |
|---|---|---|---|---|
| Round trips for a move of a queued token | 3.60 | **0.57** | 3.63 | **0.58** |
| Round trips for which a hub is held | 1.31 | 1.70 | 1.36 | 2.19 |
| Sections a second | 186 | **364** | 153 | **299** |
| Bytes a section | 2,790 | 2,820 | 3,480 | 3,610 |
| Debts carried for each section | | 0.94 | | 0.71 |

Real processes had `--nodes 16 --link 20ms` and the default mode, in one build with carrying switched off and on, in turn. These are sections a second, with the job's start and end.

| | Gate | Carried |
|---|---|---|
| Stock, 20 s, three seeds | 143, 155, 142 | 218, 243, 259 |
| Stock, 60 s, while the load was highest | 130 | 173 |
| Traded, two runs | 119, 152 | 176, 237 |
| Bank, two runs, whose locks seldom have a queue | 815, 871 | 890, 937 |
| Stock under `continue`, which keeps the gate | 83, 95 | |

Before sections fetched their pages together, traded once made 94 against 120, and in another run 84 against 65. The gain needs that fetching.

With `--run-ahead`, 8 nodes and 10 ms, two seeds each:

| Sections a second; bytes a section | Gate | Carried |
|---|---|---|
| `records --locks 2000` | 1,144, 912; 922, 999 | 1,234, 952; 914, 967 |
| `records --skew 1` | 789, 994; 1,020, 1,039 | 894, 1,075; 1,010, 1,100 |
| `scatter --locks 300` | 561, 659; 1,579, 1,530 | 544, 649; 1,569, 1,527 |
| `survey`, on 4 nodes, once: seconds; megabytes | 49.1; 120.8 | 47.6; 121.6 |

## With sealed pages

Small cells can now be bound. With that, stock made 582 and 638 on real processes, with 1% of its releases loose and almost no debt carried. So that gain is the cells', and carrying now serves data that cannot stay bound.
Traded then made 132, once, where it had made 176 and 237 without seals. The simulator agrees: 135, and 123 with the gate, where it had 299 and 153. Pages are sealed and breached in vain, and a hub is held for 4.3 round trips.
The simulator's stock stays 63% loose with seals, and makes 267. It is unlike the real program in that, for a reason that was not found. 1,000 more seeds of `--depots` passed with seals.

## What stands in the way

The aim was 412 sections a second, which carrying does not reach by itself. A hub's turn is now the move and 1.4 to 1.7 round trips with the lock held, and the latter is what is left.

- **The pages are stale at every turn.** All locks write the same 48 pages, and each write-back voids them everywhere. A holder waits once at least, and a section fetches over 30 pages. Holders wait a little more than at the gate, since write-backs now go on during their turns.
- **Bindings that cannot hold.** With none proposed the simulator makes 423, and 373 for traded. The homes back off, so after 40 s it makes 382 and 349.
- **Real sections are held longer,** for 3.5 to 4 round trips against 2.6, on average over all locks. They also meet the tariffs and checkpoints, and waited for processors here. How much is due to each was not measured.
