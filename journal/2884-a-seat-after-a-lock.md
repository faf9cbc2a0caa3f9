# A team keeps its seat after a lock

## The problem

In the first run of [2883](2883-where-the-time-goes-with-drafts.md), each shot met twice at the registry: after it took its number, and after it stacked. Each meeting waited for a round, in which all 64 machines write their locks back, so for the slowest of them.
The median was 139 ms, and those waits were 5% of all threads' time. The rounds also wrote the queue's lock back 11 times a second, and each time every team lost the page with its pointers.

## The rule

Where unlocks run ahead, a barrier of some workers owes only POSIX's answer. Under `release`, all that a member can know of is in its node's pages already, or has made them stale: the gate and the bindings see to that. So a team on one node needs no round.
The member has its node take in its posted releases, and sits. What the round would have done is put off in two ways, each with a planted bug and a story:

- The node marks all who share seats with that member, and the next barrier that any of them has elsewhere gets a round.
- Whoever has passed such a seat asks its node at its next publication, which pays the node's debts, though it has used no lock itself.

To skip the round at the registry instead would have kept two round trips, and workers there take their locks for written back.

`survey` with 16 shots on four nodes now has 32 arrivals at the registry, all at its start, where each shot had 8 more. On 64 machines those waits fell from 2,392 s to 841, but on another rental, so the job's gain is not known. 6,000 seeds of `--teams` passed, and 5,800 of six other kinds.
