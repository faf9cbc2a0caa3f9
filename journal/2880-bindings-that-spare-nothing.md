# Bindings that spare nothing

## The problem

At the full size, page waits had grown twelvefold, with 1.5 million breaches ([2870](2870-where-the-time-goes-after-bindings.md)). That entry blamed the 12 GB of the model that stayed on `main`'s machine.

**That guess was wrong.** The run before it had kept just as much there, and waited 1,634 s. Of the 17 GB that the machine sent during the shots, 11 were the first checkpoint's. And the waits, at 2.4 s for each thread and shot,
were longer than all its stacking, at 0.65. `--profile` on twelve emulated machines put them at the line that loads a team's pointers to its fields. There were two causes, both of them bindings.

1. **Tiles.** A shot adds to about 290 patches in 8,192 sections, and its node pays all those debts at once, when the queue's token next leaves. That proposed each page for one lock and then for its neighbour, which is a breach.
   First use bound the others as they were fetched, and the next patch on the page breached those. Nothing was spared, since one payment covered them all. What stayed bound was breached by `main`'s sum.
2. **Neighbours.** A team's shot number is written under the queue's lock, and lies beside the pointers that every thread loads in every step. Once it was bound, each step took a window, and so a fault. After 2,000 of those the page was breached, which waits for every machine.
   The queue's lock had made enough releases by then for the binding to count as paid, so it was made again at once.

## The rules

- **A node proposes only while its payments cost more than the sections that they cover.** A wait at the gate counts as 64 sections, and each lock's write-back as 4. A lock's sections count up to 32, or a busy private lock would hide the records beside it.
  To judge each lock by itself would have left the queue's lock bound, and would never bind two hot locks that serve 32 turns a visit.
- **The fourth window on a page between two sections is a breach.** One that is asked for bytes beside the bound ones never counts as paid.
- **A scan that has met a bound page sends a breach before each fetch,** whether or not it knows of a binding there. At first that began after any fault that was not lone, and a key that is read before its lock left 79% of releases loose. It now needs a run of over 128 pages.

| | Before | After |
|---|---|---|
| Breaches for each shot, on real machines | 730 | 0.6 |
| Pages fetched by a job that binds 227,000 and then scans them | 2,167,000 | 1,949,000 |

Releases are still loose, but that costs one write-back for each patch and shot.

## What was not built

A write-back of the queue's lock still makes the teams' page stale everywhere, and each team waits one round trip at its next barrier. That is about 7 times a second on 64 machines, and grows with them.
A team that has only stepped could keep its stale pages until a member next asks its node for anything. But a barrier of all living workers must show the saved writes of those that have ended, and a node cannot tell in time that its team is the last.
