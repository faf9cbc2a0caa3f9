# Debts and bindings: POSIX's answer at the cost of one lock's bytes

## The problem

Under `release` each unlock wrote back the worker's other locks. That sent every node with the page a notice, and each fetched it again. A section on a record waited for 8 round trips and sent 19 packets,
where `auto` takes 2.3 and 6. But `auto` gives race-free programs wrong answers: `lent_records.c` reads stale records there. Users had to choose.

## What was built

[ARCHITECTURE.md](../docs/internals/ARCHITECTURE.md#debts-and-bindings) has the rules. There are two ideas, which landed one after the other.

1. Put a write-back off until a token leaves the node. Locks that stay there then cost nothing.
2. Skip it for bytes whose page says which lock has them. Whoever lacks that token must ask first.

Round trips, packets and bytes for a section, in the simulator (`budgets.rs`: 8 machines, 200 locks, warm). "Before" is the budget that stood, a few percent above its count.

| | Saved: before | After | Ahead: before | After |
|---|---|---|---|---|
| packed records | 8.5, 21, 4,200 | 2.3, 6.3, 1,370 | 4.8, 14, 3,000 | 1.2, 3.8, 760 |
| spread records | 8.3, 19, 2,500 | 2.3, 6.3, 1,390 | 4.7, 11.5, 1,350 | 1.2, 3.9, 780 |
| scattered records | 9.0, 21, 2,750 | 3.2, 9.4, 2,070 | 5.3, 13.3, 1,530 | 1.9, 6.5, 1,430 |
| one hot lock | 4.2, 5.7, 1,160 | 4.0, 5.4, 1,090 | 3.3, 4.1, 670 | 3.1, 3.9, 630 |
| two private locks | 7.4, 15.2, 2,380 | 1.0, 2.1, 390 | 4.3, 8.1, 1,150 | 0.01, 0.06, 9 |

The last row is the gate's gain by itself, with the biases that it allows. So is `survey --passes 2` under `restart`, at 0.17 packets a section. The first three rows need bindings, and the first needs windows too:
without them, packed records on real processes sent 6.7 packets and 2,980 bytes, against `auto`'s 4.4 and 1,500.

Ordinary habits, on real processes: 4 nodes, 8 threads, 100 packed records, `continue`, single runs of 4 s with their start. Packets and bytes are for one release.

| | `auto` | `release` | Loose |
|---|---|---|---|
| records alone | 5.0, 1,540 | 5.1, 1,560 | 1.4% |
| a key is read before its lock | 5.1, 1,570 | 5.1, 1,580 | 2.1%, and one more fault |
| a private mutex as well | 3.7, 930 | 3.7, 910 | 1.3% |
| two locks at a time | 6.4, 3,140 | 7.0, 3,140 | 3.1% |
| read-write locks | 9.4, 1,410 | 7.8, 1,100 | 45% |

A read-write lock is made of several mutexes, which share its own bytes. Naming the innermost of them in proposals took spread records from 47% loose to 24%, and packed ones stayed at 44%.
What still breaches there was not found. `survey` makes 0.10 faults a section where `auto` makes 0.04, with as many bytes and 0.18 packets against 0.15.

With a checkpoint every 300 ms, records alone were 1.0% loose, which is their start.

## Choices

A prototype had the same rules. These differ from it.

**Bind when a debt is paid, and not when it is made.** The prototype asked after every loose release, and had to guess which locks travel. Its `hot` fell from 13,000 sections a second to 8,000, and a private mutex
never bound, so every record's token waited for it. A payment at the gate is the very cost that a binding spares. A lock that is used alone never pays, and a private one beside records does.
`scatter` writes a new page each time, so that comes too late: it is also bound as it is fetched, once a node has paid 16 debts and its sections usually write what they fetch. That left 3% loose with 4,000 locks.
With 300 it left 24%, since kept tokens were exempt. They no longer are where most debts are paid, and it leaves 2%.

**The loose clock is in no log.** The prototype put it in each saved release, which changes the format on disk and needs three migrations. It now travels only with the token. A home that has lost track,
because the token was out or the shard is new to it, has recovery write the lock back. That costs one write-back for each kept token in each epoch.

**A gated token is void in a new epoch like any other.** The prototype reported it as held, which is a new state to get right. Instead no lock whose token was out is granted until the job has settled, a few round trips later.
Breaches wait for the same moment, which also covers the releases of the dead.

**A breach asks each node what it has on the page,** and not for one lock's clock. So a nested release may count as bound by another lock that its worker holds: until that one's release, only the inner lock has the bytes,
and the node names it. Two locks at a time were 100% loose in the prototype.

**An unlock takes no bound page away.** A worker can be owed no later write until it next synchronises. That spares a breach for each read after an unlock, and for each reader of a read-write lock.

**A breach is judged.** Doubling the wait after every breach would end all binding in a program that scans its records now and then. The home compares the lock's clock with that at the binding, and backs off only
if fewer than eight releases were spared. A page that is always wanted without its lock is then breached at most 6 times in 300 hand-overs.

**Debts are the node's.** By worker, each local hand-over would have to merge them. A token waits only for those older than its last unlock, so a stream of new ones cannot hold it. The price is that one stalled node
with a copy of a loose lock's page holds up every token that its debtors have used since, until it answers or is dropped.

**A rank with threads is gated too.** The prototype had it publish at every unlock. What one thread stores within another's section is bound to that section's lock, and the gate passes that on like any other.

**Publications still write back every lock that their worker has used,** bound or not. Held-back bytes and repeated nested bytes rely on that, and `auto` does the same.

## Testing

Each rule has a planted bug, 21 in all. Random ledgers (`--ledgers`) catch five within 20 seeds. Three took hundreds, and the others that were tried passed 800 each: any loose release nearby, or the notice of its write-back,
repairs the damage by accident. So those have stories, and even they needed care. A binding hid the missing recovery of a debt, and the next holder's prefetch made it a node that a breach asks, which hid two more.

The simulator found two real bugs.

- A window that was opened for one watched instruction stayed open, so an inner section's stores of the outer one's values went unseen.
- A biased unlock returned while earlier unlocked stores were on their way. If their block was freed and dealt again, its home reported a race. Before, no lock was biased under `release`.
