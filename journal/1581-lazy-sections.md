# Lazy sections

**The problem.** A shot of `survey` spent 400 ms in stacking and the barriers after it, where natively that takes 10 ([1580](1580-what-a-shot-of-survey-loses.md)). Its 8,192 sections made about 8,000 messages, 1,600 tags and 1,400 pulls.
The node did that work on a core that its team needed, so each millisecond of it held up four threads. A private mutex under `restart` took 21 µs.

All of that prepares a section's bytes to travel with its token. Where unlocks run ahead they need no second copy, and these tokens stay for 32 sections.

| Option | Verdict |
|---|---|
| Many biases for each worker, with posted releases as before | Not built. It saves the acquires, and leaves every release, tag and pull |
| A mutex as an atomic word with a token | Not built. Waiters, deadlines, condition variables and checkpoints would be written a second time, and a lock could not change between the two kinds |
| The lock's own token, and sections that store straight to the image | Built in `8b553135`, and removed in `3eacacf8`. A racing load could find part of an open section. The simulator passed only with an allowance in its oracle, and an oracle may not become weaker |
| The same, but the bytes stay in private copies until the unlock | Chosen. The oracle is unchanged |

The lock is a word that all the node's workers use. The unlock stores the section's bytes to the image, as unlocked writes. The node publishes for all its workers before the token leaves or serves an ordinary section, and before a round.
The worker chooses, since the node no longer sees most acquires. It keeps a habit for each 4 MB of locks, so that a queue's lock, which always travels, stays ordinary beside an array of patches. A section that nests or is saved so far is converted, and ends the habit.

These figures are of the design that was removed. [1580](1580-what-a-shot-of-survey-loses.md) has those of the chosen one.

| Change | What it gained by itself |
|---|---|
| Sections in the image | 32 shots on four emulated nodes: 109,000 messages for 347,000, 473 tags for 49,900, and 24,000 changes of protection for 150,000 |
| A barrier counts as the publication of its worker's tokens, and lazy sections claim no pages | 1,100 pages compared for each shot on 16 real machines, where four emulated ones had compared 58,000. The two were not measured apart. A round now does the first |
| A seated team keeps its stale pages until its node answers somebody | Other teams' writes to `queue` and `teams` cost each thread 20 faults a shot, of 2 ms each, and three were left |

With all three, 64 threads on 16 real machines made 16.2 million sections a second under private mutexes, where they had made 1.1. With 20,000 mutexes at random they made 22,000, and 19,000 before. Once each.

**What failed.** Two shortcuts kept POSIX's ordering and broke ours, which also orders by the clock. The third row missed a publication that had ended before the barrier, and went in the same commit.
A round missed another worker's lazy section whose unlock had returned. The cure for the first is a write notice that carries a small diff. That is not built, and those faults grow with the number of teams.

The simulator's allocator hands a block over with a time alone, and relies on its acquire to stamp earlier writes. Its lock now has an odd name, which keeps it ordinary. The real heap passes no time, and hands blocks over under a lock.

**What it costs.** Posted releases are gone. Ranks have no lazy sections, since a node cannot tell a rank that exits within one from a rank that exits halfway through its unlock. So a rank's private mutex under `--run-ahead` or `restart` again takes two requests.
[400](400-which-mechanisms-stay-on-real-machines.md) measured that at twice the time. `changed_bytes` leaves lazy sections out, and `status` does not show their holders.
Two teams that stack the same patches at the same moment pay a publication and a fault for each hand-over.

No job whose unlocks run ahead outlives an epoch, so the rule that then keeps an unpublished token at its node has no planted bug.
