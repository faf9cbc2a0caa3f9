# Deferring a round

## The problem

A team that had used a lock went to the registry, and waited for a round in which every node wrote back every lock. The main job does
that twice in each shot, so on 16 machines rounds hardly paused. A trace of one of them, over 17 shots with `--run-ahead`, showed what that cost.

| Of 158 seconds of four threads | |
|---|---|
| computing | 92 |
| barriers of over 8 ms, nearly all of them rounds | 9.2 |
| fetching the page of globals and the page of teams again, after other teams' rounds | 6.5 |
| shorter barriers, in part waiting for a member that was doing that | 35 |

On 64 machines a round took 75 ms, and a team usually waited for two.

## What a barrier owes

It must **show** its team every saved write that happened before, through any chain of locks. And it must **publish** the saved writes that
its members have seen, to whoever hears from them next. The node already has the bytes of every lock that its workers have held. So for a
team on one node only two things are missing: writes that it has merely heard of, and the publication.

## Options

- **Tell each page's home which locks write it,** and check those locks after a barrier. A page of the main job's mutexes has 85 locks,
  and `scatter` would tell of a new page in every section. Not built.
- **Write back the team's own locks, and no others.** That pays for the publication in about seven hops, and says nothing of what was
  heard of. It would also invalidate the page of globals on every machine at every shot. Not built.
- **Let tokens carry a summary of their holders' past** (kept). Its *needed round* is the one that covers what the holders had
  heard of. A team whose needed round is over meets on its seat, and otherwise goes to the registry as before. What it should have published becomes a
  few *ranges* of pages, which the node's later releases carry. An acquirer gives those pages up, and a fault on one asks for the round.

Rounds thus happen when someone needs one, and each serves all who would have needed it later. This is lazy release consistency's
write notice, made coarse enough to need no vector clock and no history. A program without teams pays two bytes or so on each token.

## Details that mattered

- A write is covered by the round *after next*, since the next may already have begun elsewhere.
- A range names its lock, if it has only one, and that lock's own token leaves it out. Otherwise each taker of the shot queue would have to
  give up the queue's own page.
- The first version never deferred the barrier after stacking. Neighbouring threads share the locks at their edges, so each raised the other's
  needed round. What a node hears from its own workers is now kept apart until the token leaves.
- A token's past is not replicated. After a change of view, a job that has ever deferred a round grants no lock until it has had one.

The oracle had asked more than the memory model does: that a member which had held any lock bring *all* saved writes. For a team on one
node it now follows the chains of locks, barriers, creations and joins. `deferred.rs` has the stories, and nine bugs are planted.
