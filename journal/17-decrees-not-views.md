# Send decrees, and let every node compute the view

## The problem

At 256 nodes a view has 2,048 chains. Sent whole, it is a bulk packet to each node from one leader, at the one moment
when everybody waits for it. Raft would also need snapshots of it for new voters.

## What was chosen

Placement is a pure function of the job's settings and a list of decrees, each a few bytes. The leader sends one small
datagram to each node, any member can repeat it, and a heartbeat says only how many decrees its sender has. A newcomer
and a new voter replay the list from the start, so there are no snapshots. Sending views was not built.

The price is that every node must run the same placement code, and that the list only grows, by a few hundred bytes a
failure.

## What follows from it

- **A fill is a decree but not an epoch.** An epoch restarts all unfinished fills, so one for each finished fill would
  starve the slowest for ever.
- **The leader proposes one decree at a time**, and only when it has applied its whole log. Then a decree that commits
  is applied to the very state that it was made for, and needs no checks of its own.
- **Two machines both vote.** With one voter, a pause of the other machine would drop it and leave every shard with one
  copy and nowhere to put a second, which would end the job. With two, the job waits, and survives any pause or cut
  shorter than its patience.
- **A process pledges itself to a formation once.** The first draft let it pledge again to a restarted slot 0, as a
  convenience. Then a node that never heard that the job had formed could, with restarted others, form it a second
  time and run the ranks twice.
