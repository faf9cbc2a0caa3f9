# Outages and lossy links under `restart`

**The problem.** An independent test ended jobs, with all their work, although no machine had died. An outage of 8 s did it among 16 machines, and so did one link
that lost 40% of its packets, in one job of three. The simulator had cuts, but its judge excused any stop after as many machines had been *left out* as there are copies.
It never asked whether they had died.

**The rule.** A checkpoint is not given up while a machine that may hold it may come back. It has four parts, and each is needed by itself: without it, the simulator fails.

| Part | Planted as | First failing seed |
|---|---|---|
| A successor that lacks a share is not proposed for 30 s, unless every absent machine is known to be gone | `AbsentHolderGivenUp` | 19 |
| Nobody is left out within a timeout of a link's coming back, for at most three timeouts | `FirstMajorityGoesOn` | 19 |
| Gaps in the beats count against both ends of a link. The machine with the most bad links goes first, and so does one that is suspected twice in a row | `ListenerBlamed` | 4 |
| A machine that is left out keeps its shares and offers them. One with a last copy is kept, or taken back | `SpareForgetsShares` | none in 200 s on 4 cores, so it has a story |

The 30 s are those after which a warden that is cut off gives up itself, so a longer wait would be in vain.

## What else was considered

These were argued, and not built.

- **Only a warden that has regained its majority waits.** When the network splits, one side never loses its majority, and would still drop the last to return.
- **Count silence in both directions, and no more.** The first failure over a lossy link is often one silent connection, whose ends are then equal. The shorter gaps tell them apart.
- **Drop a suspect at once.** A machine that had paused for a moment would then be dropped when a worker is killed elsewhere, and three machines would become two.
- **Never take a dropped machine back before the next checkpoint.** A sound one that lost a tie would stay out. With no limit, two bad machines take turns for ever. So each gets one more try,
  and a restart that drops no machine for the first time counts as futile.
- **Keep a dropped machine's undo log too.** It is stale once a worker has run. So the job still stops if every member that has the log dies before it has told the new members.

## Wrong guesses

- The first model of a lossy link had stalls of up to 1.6 timeouts, which began up to two timeouts after the fault. `ListenerBlamed` took 423 seeds, and 1,382 after the stalls had been made more alike.
  With the first stall at once, and one path that sometimes stalls for up to 4.6 timeouts, it takes 4.
- Gaps were at first counted from the start of each incarnation. That loses those that span an election. They are now counted from the last vote.
- A vote's gaps were fixed when it was cast. Seed 7212 broke a connection just as the stalls began, so all voted with no evidence. Renewing them when a member falls silent was not enough either, since the best witnesses find nobody silent. Each gap now goes into the vote as it ends.
- Healing was inferred from one's own beats, and from votes that named fewer silent members. In seeds 14065 and 19172 a member that had heard everyone throughout proposed too soon. Beats now count the links that have come back.
- A failure that pointed to nobody cleared the suspect. In seed 21163 the next failure was a tie, and the sound end lost it.
- Ten futile restarts were taken to outlast any wait. In seed 107590 they took 13 timeouts, with a last copy behind a lossy link. Each of the last three now waits up to 30 s for the link to steady.
- The judge took a machine to hold every share that it had ever had. In seed 23183 one had committed the next checkpoint alone, and so had rightly dropped the one that the others went back to.

## On real processes

Machines are network namespaces on one bridge, with 4 MB for each thread and the default timeout of 5 s. Each line is one run, on a loaded machine.

| Machines | Fault | Outcome |
|---|---|---|
| 16 | all cut off for 8 s | back on 16 after 8.4 s |
| 6 | all for 30 s | back on 6 after 31.0 s |
| 8 | halves, for 8 s | back on 8 after 10.0 s |
| 6 | two cut off for 20 s | back on 6 after 21.0 s |
| 6 | one loses 30, 40 or 60% | it is dropped after 6.6, 5.7 and 6.2 s |
| 6 | one loses 25% | back on 6 after 22 s; it is dropped after 38 s |
| 3 | one loses 35% | back on 3 after 15 s; it is dropped after 18 s |
| 6 | one loses 50% of what it receives, or sends | it is dropped after 5.3 and 25 s |
| 7 | two lose 25% | they are dropped in turn, after 54 and 88 s |
| 7 | two lose 35 or 40%, for 90 s | no restart gets going until the links are mended; the job then ends right |
| 7 | two lose 40%, for good | **the job stops** after 104 s and ten futile restarts, measured before the last three waited |
| 5 | two are killed | the job stops after 35 s, and names both |

The finder's own scripts then ran 36 jobs at 40% loss, which all dropped the bad machine and no other, and 20 outages of 16 machines, which all went on with 16.

**What is left** is two very bad links with both copies of a share behind them. One of those machines is kept for the repair, but that is a step of going back,
which needs every member and begins anew each time. Copying a share in pieces that outlast an incarnation might mend it. That was not tried.

**The cost** is in the last line: with a command on each machine, that stop came after one timeout. A death within a timeout of another machine's stall is also acted on later, by up to three timeouts.
