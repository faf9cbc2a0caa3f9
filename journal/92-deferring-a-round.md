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

## Two things that a round no longer does to bystanders

- **It does not take a page from the node that wrote it.** A write-back's notice named only pages, so a team that stacks twenty times in a shot
  fetched its own bytes back twenty times. The lock's home knows who has the token, and that node's notice now names the locks and clocks. If it has them, it keeps the
  page. Naming them to every node would have cost each reader of a packed page thirteen notices where it had one.
- **It does not stop a team that reads a delegated page.** A node checks up to eight such pages as its part of the round, and its workers keep them
  meanwhile. [Entry 88](88-one-barrier.md#what-failed) had tried to ignore the doubt, which was wrong. Settling it before the round ends is not.

## What was measured

`survey` on 16 real machines, in seconds from launch to exit. `191d29c` took turns with the four changes of this entry and [the next](93-sampling-a-seated-team.md),
on top of what else had landed by then. Both were built without link-time optimisation, and the seeds are 1, 2 and 3. The hosts grew slower as the series went on.

| | Before | After | Rounds, first two seeds | One node's MB, first seed |
|---|---|---|---|---|
| `--run-ahead`, 256 shots | 43.7, 39.9, 46.4 | 37.1, **41.4**, 43.3 | 470, 499 to 298, 284 | 223 to 242 |
| `--on-failure continue`, 256 shots, 256 threads | 76.9, 78.9, 87.5 | 69.5, 77.8, 83.4 | 522, 547 to **708, 695** | 908 to 411 |
| `--run-ahead --passes 20`, 64 shots | 44.8, 42.8, 55.2 | 36.4, 40.3, 52.1 | 917, 939 to 656, 763 | 846 to 720 |

Eight pairs of nine are faster, by 1 to 19%, which is little more than these hosts drift.

## Wrong guesses

We expected rounds to become rare. On a faster rental they fell to 142 and 147 for 256 shots, but they only halved on this one, and under `continue` they rose. A team that
stacks for seconds nearly always overlaps another, each takes the other's tokens, and each then asks for two rounds. With `--passes 20` rounds never pause,
so every pass is still written back and its bytes cross the network four times. A round that wrote back only the ranges asked for would spare the teams that overlap nobody.
That is the next thing to try.
