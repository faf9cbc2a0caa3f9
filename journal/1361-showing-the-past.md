# Showing a job its past

A job looked for `override` in vain, listed `shots/`, or took a length from `stat`. The user then prepared the next job, a machine died, and the job ended with the next one's answer.
[970](970-a-listing-shows-what-is-there.md) had argued that no rule can do better, since a program that waits for a delivery makes the same calls.

**The rule.** Every look is logged with its answer. After going back, those whose answers would differ are *owed*. Until all have been made again, the whole job is shown the past, and the n-th look at a thing gets the n-th old answer. Then it is shown the present.

[930](930-inputs-by-name-and-by-listing.md) had failed because it showed one old listing among present answers. Here `done` is still missing for as long as the listing is old, in every thread, so the program takes its old way to its last owed look.

**Polls.** The number of a poll's looks depends on timing, so a poll is never owed. It is shown as it was at the next owed look. A worker polls a thing if it asks three times with a sleep or a timed wait between, or more than 64 times, or after it has been refused a lock or has found no input since the checkpoint.
The last covers 970's programs that hear of their producer by `flock` or on standard input. At first two looks made a poll, which gave the present to a program that looks once at its start and once at its end.
What is shown to a poll is what a native run that was paused would see.

**No silent budget.** No checkpoint is taken while a look is owed. If one is not made within four times its old delay and a minute, the present is shown, and making it later stops the job. Looks count against the limit on readings, which asks for a checkpoint and then refuses to go back.

| Option | Why it lost |
|---|---|
| stop if anything that was looked at has changed | Python lists its own folder, which gains a log. Every test's gate would stop its job |
| repeat polls by their count too | a loop with a deadline by the clock ends early after going back, and then has an old answer for its last |
| show the present to all once one poll has seen it | a rank that is early at its gate gives the others another `override` than it had itself |
| compare at each look, and not as the job goes back | every look would wait for the warden, and for a round of all machines |

These were reasoned through, and not built.

**Who removed an input.** A missing input was put down to any child that had run since. A warden now looks which of the job's finds are gone whenever a worker's children have ended, which takes one more round.

**What is left.** A program that learns by the clock alone that it may skip a look, and then makes the same one, gets the old answer once. What changes while a child runs is taken for the child's. A directory's own time and length are not shown as they were.

**Cost.** Each look outside the system's folders sends the warden a message, and a listing waits while the warden lists too. A print that follows a new look waits for one round, since its reader may act on it. Three runs each, at a load of 50:

| | Before | After |
|---|---|---|
| `stat` in a loop, µs | 5.2, 5.1, 4.9 | 18.7, 15.6, 15.0 |
| `python -c 'import devito'`, s | 2.98, 2.58, 2.38 | 3.23, 2.59, 2.37 |
