# What the simulator found, and what it took

## Bugs

The protocol ran real programs correctly before the simulator first ran it. Every one of these was in it all the same.

| Bug | How rare | Fixed in |
|---|---|---|
| An inner section carried the worker's unlocked bytes, and then "completed" their words with the outer section's open writes, which others could see | at least 2 of 10,000 seeds, without faults | af33875 |
| A publication inside nested sections saved the innermost first, so a death could split what is meant to be saved as one | 3 of 10,000 | f8ee594 |
| A claim to a page was granted, and then voided by a new epoch. The home had stopped listing the node, and the worker read its old copy for ever | 2 of 60,000 | 194bcee |
| A token came back ahead of a release that then died with its nodes. The lock was granted again before a transfer saved through another lock had been folded | 1 of 15,000, with shrunk limits | 32cc979 |
| A dead worker's page that was only read ahead stopped the job | 1 of 60,000 | 96083e1 |
| A voter that had been removed stayed leader, so a second failure was never acted on; and old complaints got a sound machine dropped | 21 of 60,000 | 9348606, 6cbf124 |

The first four are stories in `scripted/found.rs`, and each story fails with its fix taken out. The fifth has no story.

Much later, one of 100,000 new faulty seeds (9247983) dropped nodes of healthy machines. Slot 0 fell silent a millisecond after
forming the job, and they had missed its word. They knocked only at the node in their own place on each machine, and those had missed
it too. Now they try every node in time (71a5012).

## Making the rare less rare

- **Programs are short beside timeouts.** A program lasts a fraction of a simulated second and a failure takes more than
  one to notice, so a second fault would find nothing running. Programs are therefore held back, and let go just before
  each blow and at each new view.
- **A clean crash is a kind one.** The bad cases need a node's last messages to reach some peers and not others, so many
  crashes now begin as a cut to some.
- **Small programs never reach the limits.** No seed fills a copy in two pieces, since a piece is 512 KB. Making every
  limit a setting would put the tests into the system, and megabytes for each seed would cost most of the seeds.
  So a patch shrinks the limits in a scratch copy. The fourth bug above was found with it.

The simulator had mistakes of its own, each seen as a false alarm. It restarted every machine of a job that had no member
left, which is a new job. It left a crashed machine's cuts in place for its next incarnation, and its restart killed
a node that was still running; both were failures that it had not counted. It took a thread that was dealt to a dead node
for a living one. And it forgot that a page had been touched once the worker that touched it was dead.

## Runs

At 042e9dd, on 12 threads of a heavily loaded machine. No seed failed.

| | Seeds | Sections | Bytes checked | Faults | Finished | Stopped | Blocked | Time |
|---|---|---|---|---|---|---|---|---|
| noise | 10,000 | 1,926,796 | 6.5 G | 0 | 10,000 | 0 | 0 | 49 s |
| faults | 100,000 | 11,215,266 | 29.3 G | 291,336 | 78,887 | 19,678 | 1,435 | 345 s |
| noise, shrunk limits | 5,000 | 959,812 | 3.3 G | 0 | 5,000 | 0 | 0 | 21 s |
| faults, shrunk limits | 20,000 | 2,249,760 | 5.9 G | 58,151 | 15,878 | 3,828 | 294 | 53 s |

A job counts as stopped when it ended early for a reason that the memory model allows, such as the death of `main` or of
both copies, and as blocked when it waited for ever after half of its voters were struck.

## Planted bugs

The lowest seed that catches each patch of `crates/sim/patches/bugs/`. An *f* means that it needs `--faults`. Seeds
change their meaning with the code; the second run was cut short for lack of time.

| Bug | At 7d44451 | How | At 042e9dd |
|---|---|---|---|
| diffs widened to words | 2 | a wrong byte | 1 |
| a grant one clock short | 4 | a wrong byte | 0 |
| a stamp ignored | 0 | a wrong byte | 0 |
| a fold skipped | 1 | a wrong byte | 0 |
| "saved" before the backup has the bytes | 14 f | a wrong byte | 54 f |
| the fence removed | 0 f | an assertion of the protocol's | 2 f |
| the lease ignored | 324 f | a dropped node's unlock succeeds | 109 f |
| an empty node serves | 9 f | an assertion of the protocol's: a clock goes back | not run |
| a nested release tears a word | 46 | a wrong byte | not run |
| a notice not awaited | 513 | a wrong byte | not run |
| a lock granted again before the fold | 226 f | a lock lacks a saved release | not run |
| a release made before its causes are saved | 16,199 f | a lock lacks a saved release | not run |

The last shows the limit of random search: it needs two workers on the failing machine, nested locks and a particular
cut. Machines have since been given more workers and programs more transfers, but the effect was not measured. The
story of that race is the better guard.
