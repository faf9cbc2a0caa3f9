# One consensus

The wardens chose each incarnation by a decree of Paxos that was written here ([120](120-going-back.md)), while the nodes chose views by the Raft library.
Two algorithms for one job is one too many to trust.

| Option | Verdict |
|---|---|
| let the head decide | with `--host-index` and Slurm there is none |
| have every member derive the successor from the votes | they see different sets of votes, and agreeing on the set is the same problem |
| start a successor only if all its members join, and let each join one | a proposer that dies half way leaves members bound; releasing them safely is Paxos again |
| keep the decree | about 55 lines, and no failure known, but ours alone to get right |
| a Raft group for each incarnation, whose first proposal is the successor (kept) | below |

The group is made only when a member votes or hears of it, so a job without failures pays nothing. Its messages ride in the beats. Any member that can compose a
successor proposes it, through the leader: a leader that is cut off from one member may never be able to compose one itself. The part that drives the library is now
`consensus/`, and nodes use it too.

**It did not make less code.** The change added 205 lines and removed 141, comments and imports included. The decree was short because each beat carried its sender's whole
state. What is gone is the one piece whose safety rested on our own argument about ballots.

From the kill of a worker to the line that announces the restart, on 8 posed machines 2 ms apart, seven alternating runs took 66 to 111 ms (median 71) with Paxos and
54 to 148 ms (median 84) with Raft. The machine was shared and overloaded.

## What failed

The wardens' model found majorities that stayed stuck, within its first few hundred seeds. A beat that has been overtaken is dropped, since the later one says all that it did. That
is not true of Raft's messages, and on the model's network so many were lost that no election ended in time. They now count even in a stale beat, and a connection sends every beat
and not just the latest. 5,000 seeds pass.
