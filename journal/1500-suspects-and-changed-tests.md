# Six suspected bugs, and a review of the tests that their authors changed

Earlier entries left six suspicions without a case. Each was tried at 2dfdf1d8, at a load of about 50 on 32 cores.

| Suspicion | What was tried | Outcome |
|---|---|---|
| Ranks hand over by opening or closing a channel ([1471](1471-channels-between-ranks.md)) | `close` of a pipe that is open both ways; `shutdown`; `openat`, `creat` and `fopen` beside a slow node | **A wrong answer.** The first printed a stale word with status 0, and the next three were not stopped. All now declare their end first, and so does `fopen`, which was stopped in time in its one run |
| A handler's atomic during the leader's merge ([1430](1430-posted-updates.md)) | 72 runs of a first signal among barriers, 24 of them with merges of eight pages at `--link 10ms` | No update was lost. Nothing in the code forbade it, so a first offer now waits until the merge is published. `first_signal.c` passes without that too |
| A trusted library polls with plain loads | It awaits a count that one or two marked threads add to, under `stop` and `restart` | Right in 4 runs. No test was kept |
| A job turns strict after it has used tokens | `late_load.c` now has two threads that count through the turn, in words of their own and in a contended one | Right in 16 runs |
| An atomic is in doubt at a new epoch | Only read. Homes serve only where chains are one copy long, and every node has shards, so any loss halts the job | The path stays untested. It needs a story as soon as such a job can outlive an epoch |
| A file that was rewritten just before a kill blocks rejoining ([1470](1470-what-a-loop-can-change.md)) | A rank rewrites its progress every 10 ms | **It does** under `continue`, and is now a known bug |

**Closing a pipe.** To count it as a write would stop ranks that all read one queue, which they have open both ways. So hanging up is a channel of its own, whose other end only a read-only opener has.
A hang-up by `dup2`, `close_range` or the rank's exit is still not declared.

**A wrong guess.** The first program blocked the signal before its region. Such a region has no ride, so its 24 runs showed nothing.

## The changed tests

| Test | Verdict |
|---|---|
| `handlers_stores.c` | As strict: the same jump is demanded, by the only thread that can make it |
| `revival.rs` | As strict. It awaits a claim's record on another machine. An unknown call is tried in a rank, since a thread's is refused earlier. The test that a locked directory puts checkpoints off went, and `file_locks.rs` came |
| `binding.rs`, `loops.rs`, `warned.c`, `shot.c`, `restart.rs` | They only add, or demand the native answer where a stop did. One new test of `loops.rs` allows the first job to stop, and never a mixed total |
| `scenes_processes.h` | One more cue, and the same checks |
| `mapped_windows.c` | As strict. The old race is now ordered, and `cued` demands the native answer for it. `untold` has a real race, and demands the same stop |
| `impossible.c` | Stacks are shared now, which `stacks.rs` tests. Thread-local data takes their place |
| `placement.rs` | It follows the new rule, with an exact answer. It no longer sees the deal wrap round, which would need a fixed count of cores |
| `dealing.c` | **Weaker:** plain `dynamic` loops had lost three checks. Restored. Only the check that short chunks stay needs `monotonic` |
| `threads/atomics.rs` | **Weaker:** the race of GNU sort ran only with `--strict`, and not as a plain build. Restored. The warning about slow atomics is tested only under `continue` |
| The profile's 0.4 | **Weaker.** 0.5 is back, for the old measure, which includes waits for a core |
| `migrate`'s budgets | Justified: six runs had up to 1,577 requests and 6,634 protections. They are a sixth to a third of its first budgets |
| Two counts that skip strict jobs | Sound. Those jobs' answers are still checked, and marked jobs have the same bounds |
| The oracle's `may_defer` | Sound. It lasts for one local barrier, after the worker's own call, and the writes stay owed at its next acquire |
| The oracle's third locks | Not read again; [1490](1490-the-check-of-tags-and-tokens.md) has an independent verdict |

## Races in the new tests

Every sleep and timer added since 0.3.1 was listed, and the programs with timers' signals were read, but for `time_limit.c`. None had a race.
108 tests of budgets, signals, loops, profiles, stealing, posted updates, atomics, stacks and mappings ran three times at once, and all passed. No count was more than 6% over its budget, where 50% fails.
Known bugs that show only sometimes cannot fail CI.
