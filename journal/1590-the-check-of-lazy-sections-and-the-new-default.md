# The check of lazy sections, witnesses and the new default

A model that wrote none of this code tried it on real processes, with emulated machines on 32 cores at a load of 30 to 400. The simulator was not run.

## What was wrong

| Finding | State |
|---|---|
| A program that had overwritten 32 MB found `.lockclock-stash-*` in its own listing | Mended in e3d09d50 |
| By default, errors overtook the output in one pipe | Mended in 42c26920 |
| By default, a program that reads its output's file by name finds it empty | A known bug, which showed in 15 runs of 15 |
| A rank that hangs up a pipe by `dup2`, `close_range` or its exit hands over a stale word | The same, for `dup2` |
| By default, a program that is driven through pipes waits 5 s for each answer | Documented |
| 3,000 files that are made and renamed take 4 s by default, and 1 s under `stop` | Left |
| One job that had been drained left a `user.lockclock.*` attribute on a directory | Seen once, before drains had landed. It has no case |

The default was compared with `stop` in twenty short stories of streams, children, limits and signals. In the one other that differed by more than a warning or a delay, a program that kills itself with SIGKILL is run again.

## Records against the promises

| Check | ff61fbac | 6d2248cf |
|---|---|---|
| `tests/independent/run.py` | 238 of 238 | 238 of 238 |
| Its `--full witnesses` | 45 of 45, with the wrong aim | 9 of the 9 that were run |
| `lockclock chaos`, 26 faults each | Seed 1590 passed | 1593 and 1594 passed |
| `lockclock-random 60 --seed 159200` | | 60 of 60 |
| The programs below, with kills of nodes and machines, `drain` and `add` | | 20 of 20 |

After the last change to the protocol, 717db5af passed the 238 checks again, `chaos --seed 1595`, and `lockclock-random 25 --seed 159300`.

Three programs were written for this, and were not kept.

- Six threads keep their sections lazy, 10,000 to 20,000 a job. Within them they nest, wait on conditions, allocate, map, print, take signals, start threads and turn the job strict.
- Threads make, rename, remove and overwrite each other's files, and compare them with memory.
- OpenMP threads change megabytes in criticals.

Before the branches had landed, 66 such jobs gave no wrong answer but the stash, twice. Thirteen of them lost two machines at once. One of those rightly stopped, since its output did not repeat.
`chaos --at-once 2 -- --copies 3` passed there too.

**Wrong guesses.** The first lazy program had next to no lazy sections, and passed; only `--report` showed that. The first hang-up was right, because its word was `volatile`, which marked code makes atomic.
Seed 159004 of `lockclock-random` seemed to hang, but only polls: it takes 61 s on a quieter computer, and 59 s at 2dfdf1d8. One early job with kills had not ended after 100 s, where its like took 98, and was not run again.

## The changed tests

| Test | Verdict |
|---|---|
| The oracle | As at 2dfdf1d8. Its allowances for lazy sections and stores in place were weaker, and went with their designs |
| The judge of restarts | **Weaker:** it excused a stop whenever the product said that it had given checkpoints up, or let output flow. Both now need optional checkpoints. Its excuses after going back to the start follow the new rule |
| `witnesses.py` | **Weaker, though unchanged:** it aimed at the next machine, which is no witness any more. None of 30 double kills lost anything. With the new aim, 12 of 12 stop for the loss |
| `ahead.rs`, `handovers.rs`, `third_locks.rs` | As strict. They take longer to earn a bias, or advance time in another way |
| `seats.rs` | As strict. Two outsiders take turns, so that their unlocks are still releases |
| Stories that now run without witnesses | As strict about the chain. Those of the sweep and of the token that came back have no witnessed twin |
| `election.rs` | It bounds all beats, and no longer Raft's alone |
| Tests that now name `stop` | They demand what they did, and say nothing of the default |
| `budgets.rs` | Tighter |
