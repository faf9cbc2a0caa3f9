# A witness, for tokens that stay

## The problem

With `--on-failure continue` the main job waits for its unlocks. In a trace of one of 8 real machines, its 16 threads spent 203 seconds in unlocks, 20 in acquires
and 8 in faults. An unlock took three hops and 3.1 ms, and a thread makes 2,048 in a shot.

## Options

| | |
|---|---|
| Guess tokens better | At most an eighth of the stacking is acquires and faults. Not built |
| [Schedule the teams as gangs](89-teams-take-turns.md#gangs), so that one computes while the others stack | Built, and no faster |
| The home answers at once, with the releaser as the second copy | [Tried before](05-rivals-on-the-wire.md). Any two machines could then take a saved write with them, and nobody would know |
| Send the release to both copies at once | Two hops, but four packets where there were three. Not built |
| **The releaser and one fixed machine are the two copies** | Kept |

The last is CURP's witness, with a choice of machine that costs no safety. The witness is the backup of one of the releaser's own shards. If both die, that shard is
lost and the job stops, exactly as before. So no pair of machines is fatal that was not fatal already.

All of a node's workers have the same witness, so their releases share packets. The lock's home gets them at the next tick, several in one batch.
What had been built for `--run-ahead` does the rest: a round or a publication first flushes them.

It serves only tokens that stay. One that goes home with its release would pay two more packets. It also serves only jobs that outlive their workers, since it
adds a flush to every round, and other jobs can run ahead.

## What was measured

`survey --on-failure continue`, 64 shots and 128 threads on 8 real machines, at an area of 224, in turn, without link-time optimisation. The older build is `19b88e3`'s code, so
a few smaller changes lie between the two.

| | Before | With witnesses |
|---|---|---|
| Seconds, seeds 1 and 2 | 50.9, 48.5 | 46.4, 41.9 |
| Datagrams for each section | 3.1 | 2.0 |
| The nodes' processor seconds | 200, 213 | 160, 155 |
| MB of releases | 129, 128 | 259, 256 |

We had hoped for a third. Stacking is only half of a shot there, and the bytes cross the network once more.

## What the simulator needed

Random seeds caught three of the six planted bugs. The other three need a cut link and a death at one moment, and have stories (`witnesses.rs`). An older story failed at
first, because a young lock asked for its delegation a tick later. The release at which it asks is now submitted at once.
