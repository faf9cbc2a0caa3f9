# Checking records that may be missing

## The problem

A fault test on real processes has no oracle. It has what the workers wrote down, and a destroyed machine takes its
records with it, a power cut shortens them, and no two clocks agree. A checker that needs the whole history cannot be
used where it matters most.

## What was chosen

**Put the evidence in the data.** Each cell names its version and its writer, and a checksum covers it. So whoever
reads it later bears witness for a writer whose record is gone.

- A section rewrites only a random part of the body. Were it to rewrite all, the next write would hide a lost one.
- A section first writes the inverse of its bytes. Seeing that *draft* proves a broken promise 3 with no other record.
  The inverse, and not some fixed poison, because it differs in every byte: a diff then misses none of them.
- Every rule argues from lines that are present. The one rule that argues from absence ("its unlock never began") runs
  only under `--complete`.

**An unlock in doubt is not evidence.** The memory model lets an acquirer see a release that is later lost, so long as none
of its own unlocks returns. So a reading counts as proof only once an unlock or a barrier of the reader has returned.

**Order comes from barriers, and from each machine's own clock.** The rival was a search for cycles in the graph of
program order and versions. It was not built. It would catch a few more stale read-only sections between machines, but
not the case that promise 5 is about: a cut-off worker learns nothing through the job, so no cycle runs through it.
Only a clock can show that its grant was stale, and posed machines share one.

**A lost wake-up is a hang.** Two consumers wait with no deadline, and exactly two signals are sent. A closing
broadcast or a timeout would have been kinder to the test, and would have hidden the bug.

## A wrong guess

The first run of the threads workload, natively on one machine, gave 9,958 violations. `main` passed no barrier, so its
final audit counted as having come before everything. It now records each change of team as a barrier.
