# The field's words, and modules without cycles

**Problem.** Someone who knew TreadMarks and Raft could not read the code: it said sheaf, fold and steward for things that
already have names. The folders of `protocol` said who acts (`agent/`, `home/`) and not what is done, so locks, pages and barriers
were mixed in both. `Agent` had 89 methods, and all of them could reach the 26 fields of `Client`. Pages and barriers
are about to be rebuilt, and that should not mean touching locks.

**The words** were changed by a script, in a commit of its own; [the glossary](../crates/protocol/README.md#our-own-words) has the table. The golden traces
differ in 15 names and nothing else. The script was wrong wherever one of our nouns is also plain English: "an extent may
span" became "an extent may release batch". Such comments were mended by hand. Words for things that have no name in the
literature were kept, and are marked in the glossary.

**The layout** was meant to have stored state and the disk's log inside `replication/`. That cannot be had without a cycle:
messages carry stored state and log entries, and the chains send messages. So `store/` and `disk/` lie below `wire/`, and
`replication/` above it. `LogWriter` is generic in the message that it sends after a sync, for the same reason.

**Breaking up the agent.** `LockUser`, `CondWaiters`, `PageUser` and `BarrierUser` now each keep their own part of what
`Client` held, in a table by worker. There were three ways for a token to get its bytes into the pages without knowing of them:

- *Return them in an event.* The token must keep them too, so every grant and release would be copied.
- *Have the node merge them before the token sees the message.* The node would have to repeat the token's rules for an update that
  comes early or twice.
- *Lend them to a callback,* as a typed `NewBytes`. This is what we have. Everything else is a returned event.

Only the last was built. Circles read and write the cache directly and are to be replaced, so they moved whole into `node/agent/`.

**That behaviour is unchanged** was checked more strictly than by passing seeds. The simulator was built just before and just after
the break-up, and `lockclock-sim replay` was compared for seeds 0 to 99 in five settings: plain, `--faults`, `--disks`, and the first
two with `--limits shrunk`. All 500 pairs, 10.8 million lines, were identical.

| | Before | After |
|---|---|---|
| Methods of `Agent` | 89 | 68 |
| Fields of `Client` | 26 | 9 |
| Files in `protocol` | 113 | 129 |
| Files of `protocol` in which one quiet section runs code, membership aside | 60 | 67 |
| Instructions for 12 seeds, just before and after the break-up | 6,690 million | 6,740 million |

The fourth row is `golden::a_quiet_lock`, built without optimisation and run under `callgrind --toggle-collect='*golden::golden'`.

**The wrong guess** was that a write would cross fewer files. It crosses more, since large files became several small ones and
nothing was removed; one of the seven is `types/limits.rs`, which came in between. What is gained is that each file is about one
thing. The count will fall only when mechanisms go: a quiet section still passes through circles, pledges, lulls, delegations,
silent stores and sweeps, each to find that it has nothing to do.

**That guess was wrong too.** Circles and pledges went with the shared image, and others came: owned pages, seats, biased locks and
asking ahead. At b9e4f07 `protocol` has 160 files, and the same count for one quiet section is 82.

**Speed** was measured later, on an idle machine of 32 cores, without link-time optimisation. The second commit is the last before any
work on speed, so it also has Noise, the log, the checks on messages and the repairs to threads. These are sections a second on 8 nodes,
under `stop`: medians and ranges of seven alternate runs of 4 s.

| | fc1533c | 9ad48b2 | |
|---|---|---|---|
| `records`, 64 workers | 127,366 (113,385 to 139,898) | 125,603 (113,814 to 140,995) | 0.99 |
| `hot` | 7,792 (7,392 to 8,032) | 7,752 (7,304 to 8,360) | 0.99 |

## At release 0.2

We had hoped that `protocol` would end with fewer special cases than it began with. **It has more.** These counts leave out comments and planted bugs, and all but the first leave out tests.

| `protocol` | `fc1533c` | `43c13c9` | The same without `restart/` |
|---|---|---|---|
| Files | 113 | 182 | 169 |
| Lines of code | 12,370 | 20,067 | 18,377 |
| `if`s | 627 | 954 | 903 |
| `if`s in 100 lines | 5.1 | 4.8 | 4.9 |
| Files in which one quiet section runs code, counted as above | 60 | 97 | |

What [went](README.md#designs-that-were-replaced) was outweighed by owned pages, keepers, seats, meshes, deferred rounds, witnesses, biases, ties and spilling.

**The layers of `preload`.** Most of threads mode was one cycle of imports. It now has a `base/` that uses nothing else, and a `process/` that no service uses. The services between
them are still a cycle of some thirty files, and that is no accident of layout: output, streams, mappings and atomics each act before the program synchronises, and
may synchronise or send an errand in doing so. Calling them through a table of functions would hide that, and not end it.
