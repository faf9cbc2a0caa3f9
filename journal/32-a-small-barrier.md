# The main job is a race of small barriers

At the baseline the imaging job took four times as long as on native threads. Its locks were no part of that:
in a run of 4 shots there were 280 sections and 27,000 arrivals at barriers. A step computes for about 0.3 ms, then
two ranks trade about 14 KB of halo. Reading the code gave this chain of hops between nodes for every step:

| | Baseline | Now |
|---|---|---|
| publish: to the home, to its backup, back | 3 | 3 |
| notice to the neighbour, and its answer | 2 | beside the backup's two |
| "published" | 1 | 1 |
| arrive: to the steward, to its backup, back | 3 | 3 |
| the round, and its answers | 2 | beside the backup's two |
| "passed" | 1 | 1 |
| faults on the halo, about four round trips | 8 | none |
| **in all** | **20** | **8** |

## What was changed

1. **The round starts when the steward hears of the last arrival** (`0dade2b`), and not when the registry has
   confirmed it. Promise 4 needs only a round that began after the last worker entered. If the steward guesses
   wrongly which arrival is the last, that costs a round and nothing else.
2. **Notices leave with the write** (`413dd7c`). Discarding a page is always safe, so they need not wait for the backup.
3. **Halos are pushed** (`b9874c1`). A node fetches a steadily read page as soon as it has its notice, and the
   barrier's answer carries it to the worker. A pushed page's reads cannot be seen, so the pushing stops after 200
   times unless faults show again that it is wanted. Faults under a lock never make a halo: `records` with barriers
   would fetch every page that it had ever touched twice.
4. **One request in place of two** (the same commit): the last writes and the arrival go to the node together.
5. **Pages stay open across a barrier** (`73a0316`). Ahead of the wave, a step stores zeroes over zeroes. Such pages never
   change, so they never become exclusive, and each step faulted on them again.

The machine was saturated by other work throughout, so the changes were judged by processor time, and not one by one:

| | processor time, s | page faults |
|---|---|---|
| 8 shots: baseline, then with 1 to 4 and other work of that half hour | 65, then 42 (native: 13) | |
| 12 shots, side by side, twice: without 5 | 57.9, 56.5 | 583,000, 582,000 |
| with 5 | 56.1, 53.8 | 238,000, 237,000 |

[Entry 140](140-the-figures-of-0.1.md) has wall times from a quiet machine.

## Barriers with no round at all

While nobody releases a lock, a round has nothing to fold, yet it costs two messages for every node of the job. The
first design let any barrier skip it. A node that had reported itself quiet would tell the steward before its next
unlock returned, and wait for the answer. It was written and then dropped unmeasured: an unlock would have depended on
the steward's machine, and when a machine dies, locks that did not involve it must keep running.

What is left of it costs an unlock nothing. The node still tells the steward, but nobody waits. That is enough for a
barrier of *all* workers, because the word travels ahead of the releaser's own arrival, on the same link. A team's
barrier always has its round, since an outsider's word may still be on its way.

## Is it tested?

Three bugs were planted. The simulator caught a steward that ignores the word at seed 27, and a round that began too
early at seed 8. It did **not** catch a team's barrier skipping its round, in 5,000 seeds: that needs a lull, and then
one late packet. It is now a scripted story, which fails with the bug and passes without it.

## Not done

Arriving before the publication is complete would save two more hops. But if the node then died, the barrier would
have passed, as a success, without that worker's writes.
