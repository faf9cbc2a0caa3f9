# Every barrier shows every save

A barrier had a round only if one of its own members had used a lock. So it missed an outsider's write that was earlier only by the clock, which promise 4 does not allow.

| Considered | |
|---|---|
| A round at every barrier | No seat or mesh would be left, even for a stencil that takes no lock |
| Each unlock writes its lock back | Every section would wait for its pages' homes and all their readers |
| Rounds for good, from the job's first section | One mutex during set-up would cost every later step |
| Nodes need permission to let unlocks return, and a barrier's round takes that back | **Chosen** (`barrier/saves.rs`) |

A job begins with the permission, so one that has no barriers pays nothing. The runtime's own locks, which OpenMP's are, need none.

## What it costs

Nothing where unlocks run ahead. Elsewhere:

- The first unlock that writes after a barrier waits for four hops through the coordinator to every node, beside its own three. `crates/sim/tests/golden/recall.txt` has the messages.
  So a paused machine holds that unlock up, though it has no copy of the lock.
- The next barrier of every team has a round with a flush, which is four hops and the write-backs. Teams that go their own ways lose their seats whenever any of them writes under a lock.

The times were not measured.

## Seats, where published bytes need two copies

A meeting on a seat kept the team's writes on its node, while its output or a neighbour's publication could tell of them. In a job that outlives its workers a member that has written now goes to the registry,
which is four hops for each step. That holds for scratch memory too, since a worker does not know which pages its node owns.
