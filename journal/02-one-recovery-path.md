# Reliable links, and one recovery path

## The problem

The first design had every state machine cope with lost, repeated and reordered messages, and recovered each lock by
itself under a new token generation. Writing out the cases showed what that costs. A token passed from node to node,
a notice, a fold and a recall each need their own retry, their own duplicate check and their own failover, and each
pair of them can cross. Eight races had already been found on paper.

## What was chosen

**Links.** Loss, repeats and order are dealt with once, in `link/`. Everything above sees ordered channels between
living nodes. The fear was acknowledgements: see the entry on links for what they cost.

**Epochs.** Any change of view voids all soft state everywhere: lock lines, condition queues, folds, rounds, and
requests in flight. Every agent reports to every home. The epoch is the token generation, and the fence is three
lines in `Engine::admit`. Failover, repair, rebalancing and rejoining are all this one path, so every fault test
exercises the same code.

The price is that a failure stalls *every* lock for one exchange between all nodes, not only the locks that the dead
machine touched. They do not wait for the failure timeout, only for the exchange that follows it. A second machine
that goes silent during the exchange holds it up until that one is dropped too.

Recovery for each lock was not built, so there are no figures for it. This was decided by counting cases.

**Apply on confirmation.** Every copy, the primary too, applies a change only when the last copy has it. The first
sketch applied at once and held replies back, which let a held page overtake its own notice. Now a store holds nothing
that a crash can take back, and reads never wait. The cost is that a publication's notices follow its replication
instead of overlapping it: six hops, not four.

## What fell out

- *Unsaved releases need no list.* The first design carried each unsaved release whole with the token, and a token
  that moves faster than saves are confirmed would have carried more and more of them. But consecutive releases,
  merged, are as good as the list: they end at a section's end and are saved together. So a token for one record
  carries one record, however far ahead of the backup it is (`Span`, `News`).
- *Who caches a page need not be recovered.* When a shard changes primary, every node takes its pages as noticed.
- *A barrier's outcome is replicated before anyone is told* because the registry is just another shard's log.

## Wrong guesses

- That the home could wake all condition waiters when a worker dies. A worker can check `lockclock_alive`, find the
  other alive, and join the queue just after that wake-up. Now each agent marks its own workers, and a marked worker's
  next wait ends by itself.
- That a returned token could be granted at once. Its last holder's predecessor may have a release still on its way,
  so a return names its clock and the home waits until the log has reached it.
