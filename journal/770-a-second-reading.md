# A second reading of the tests that were weakened

Earlier entries record tests that were made less strict, or whose change nobody else had read. Each was read again, by someone who had written neither the test nor its change.
Those that could be restored were, and all of them pass.

## Restored

| Test | What it had lost | Now |
|---|---|---|
| `sequential_store_orders_earlier_writes` | Its reader was given a fence ([130](130-the-second-independent-check.md)) | The fence is gone. It passed under each consistency and in each layout |
| `plain-unlock`, `bulky` | 400 rounds became 50, and 100 messages 20 | The old sizes. A job takes 5 to 11 s on two cores |
| GNU `sort --parallel=4` | The test was removed | `sort_if_stores_are_ordered` passed, as did 14 runs by hand, half of them under `auto`. By default `sort` still crashed now and then, until [810](810-one-writer-at-a-time.md) |
| Halos' audit | It skipped a team that lay within one node and died whole | It audits every slab, since such a team's writes now have [a second copy](711-every-barrier-shows-every-save.md) |
| Halos' teams | They were owed only what a member had been shown | Unless unlocks run ahead, they are owed every saved write again |

## Read, and left as they are

| Change | Verdict |
|---|---|
| A fatal fault strikes only a machine that has a worker (f96e6988) | As strict. A job may outlive any other, and `idle_machine_dies_in_a_job_that_runs_ahead` has the case in which it may not |
| `early_unlock_is_never_missed`, with the driver's kill | Stricter: it fails if the kill never came. But it mostly shows that the job ends, since its survivors may be ended before they look |
| `late_first_wait_warns` | Its successor, `late_first_wait_misses_nothing`, asks for the write itself, where it asked for a warning. Stricter |
| `halos` and `rumours` excuse no lost page; the scenes of lost pages mark theirs; a store excuses a stop only until it is published ([330](330-the-third-independent-check.md)) | Each is stricter than before |
| The oracle owes a woken worker's team only what was begun before the wake-up (ba1dbd9) | Now only where unlocks run ahead, and there it is the memory model's rule. Elsewhere every write whose unlock has returned is owed |
| A stop for a lost page is judged by who was alive when it was asked for (c6fd9c3) | It can excuse a needless stop, and only for a marked page that a dead node had. It excuses no wrong byte. Without it the oracle fails stops that are right |
| A job of the series has 60 s for 42; the scene of a mapping must make 500 turns in 120 s, and not all 5,000 | The same work and assertions. Neither time was a promise, and a hang still fails |
| Chains' values differ in every byte | As strict as the memory model, in which a store of the value that is there binds nothing. So chains cannot find bugs of such stores. `stills`, `folios` and `lockclock-random --only lives` make them |
| `seeds.rs` wants a quarter of the barriers on seats; `sharing.rs` allows twice the steps | They count how often a mechanism is used, and followed it. No answer is checked less |

## What had no test

- A failure of `stat` is not taken for a missing file: `a_failure_to_look_is_not_taken_for_a_missing_file`. Another error stands in for `ESTALE`.
- A file that is open under a removed name puts checkpoints off: `so_does_a_file_that_is_open_under_a_removed_name_though_it_has_another`.
- **Still none** aims at a timer that runs out between two looks, though the scene `alarms` goes back twice under a timer of 2 ms. No planted bug leaves a reopened log unsynced,
  and no job on real processes has ever met the early loan that lost a `--data` write. Those loans [are gone](290-which-mechanisms-stay.md).
- **The gaps remain** in the random programs, the simulator and the independent check that [270](270-random-programs.md), [330](330-the-third-independent-check.md) and [650](650-the-check-of-0.3.md) name.

## The new default

The independent check names `--consistency auto`, so none of its jobs with faults ran as a threads program now does. Jobs and scenes with `default` in their names now name nothing,
and their clients expect what `release` gives. The short round has four, and the full one 24 more jobs and every such scene of threads. Those jobs each passed once. Of the 63 scenes that were run, `handlers_add_too` hung, as it then did under `auto`. That was [a new bug](bugs/runtime-signal_during_an_ordered_publication_hangs.md), and is mended.
