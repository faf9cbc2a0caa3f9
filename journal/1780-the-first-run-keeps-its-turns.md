# The first run keeps its turns

After a second restart, a job of the random test of shared files waited over a minute at a gate that was open.

[1361](1361-showing-the-past.md) shows a thing that has no owed look as it was at the next owed one, or at the latest moment shown if that is later. For each thing, the run that had come furthest was repeated, and of equals the last.
But the log has a repeated answer under the time of its repeating. Take a gate that is missing at 0 s and there at 1 s, and a look at `b` at 2 s. The second run is told at 3 s that the gate is missing, and dies before `b`.
The third took the gate's turn from the second run, so its moment was 3 s, when the log says "missing". It owed `b` from the first run, so nothing moved the moment on until its patience ran out.

**The rule.** The n-th turn at a thing is that of the first run to make an n-th look. A run that has polled a thing gives it no turns, nor does any later run, whose looks may repeat the poll in too few to count as one.

| Option | Why it lost |
|---|---|
| Of equal runs, take the first | A second run that looks at the gate once more, later, still wins |
| Repeat one run for all things | Either run may have looks that the other lacks, and machines would have to agree on one |
| Log a repeated answer under its old time | Answers of the present keep new times, so the looks of one run would change their order |
| End the past at any poll that is shown an old answer | A rank that is early at its gate would give the others another answer than it had itself |

These were reasoned through, and not built. Seeds 54 to 56, 63 and 64 of the random test, with plain names for its gates, did not show the bug again in one try each, since it depends on timing. So the cause was found by reading, and then shown by a case with fixed steps.

**What is left.** A run that takes another way while it is shown the past makes new looks among repeated ones, and those are turns. A wait may then still last until the patience runs out.

**Cost.** None in time or room. A thing that one run has polled is not owed for a later run's single look before the same checkpoint, as within one run.
