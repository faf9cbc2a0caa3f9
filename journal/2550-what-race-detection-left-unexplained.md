# 2550. What race detection left unexplained

## A torn word that nobody named

One of 180 races that happen only once had left a mixture in silence ([2540](2540-finding-races-as-diffs-are-merged.md)). The guess was a store between a node's look at the image and its merge.
That window exists, but the simulator has none, and shows the same. In 1,500 stories two workers raced once, after random uses of the page and with random delays. Three were silent.
The two whose traces I read had a third node as owner, one writer with an outdated copy, and one with a current copy. The first tells the owner what it wrote over, and the second does not, nor is it asked to send its diff to the first.
So if the first arrives first, nobody has a proof.

Real jobs agree. Each raced once on each of 90 variables, under `--races warn`.

| Jobs | Torn words | Not named |
|---|---|---|
| 16 on four nodes | 525 | 10 |
| 8 on two nodes, so with no third | 64 | 0 |
| 8 on four nodes with `continue`, which has no owners | 475 | 0 |

The first job's trace was not kept, so it may still have had another cause.

| Option | Why not |
|---|---|
| The second writer takes a diff for a rival while *anybody* owes it an answer | Behind a mesh, a store that is ordered later could arrive before the owner's answer does |
| A current copy tells what it wrote over too | A later store can overtake its diff on the way to the owner, and would look like a rival. It also costs bytes on every halo |
| Compare stamps at the owner | A later stamp is no sign of order, and an earlier one may have been overtaken |

These were judged by reading, and none was built. Each could blame a program that has no race, so the miss stays, as a case in `tests/known_bugs/memory`.

## A stripped program with `libblas.a`

The reference BLAS's two flags were found by their symbols. Without those, a stand-in for the archive had its race named. Debian's real archive was not warned in some 25 stripped runs, but nothing prevented it.

| Option | Outcome |
|---|---|
| The wrapper exports the two names | Keeps all other globals under watch. But it misses programs that are already built, those built by plain compilers and given `--trust`, and version scripts |
| **Overlook all globals of a stripped file that has trusted code** | Chosen. Any race may go unseen, and none may be imagined. Its heap and stacks are still searched |

## A seed that needed an answer

With `release` forced, seed 1639 of `--faults --limits shrunk` failed with "it needs no answer". The fault was the simulator's. A worker that has overwritten held-back bytes ends each watched access by taking all its unlocked writes to the image.
One of those was from a copy that an answer had taken back, so it had to fetch the page. The runtime waits for that, and the simulator took it for impossible. The story in `found.rs` needs no `release`.
