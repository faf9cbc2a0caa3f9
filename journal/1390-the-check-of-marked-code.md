# The check of marked code

The promises were checked against the changes since 0.3.1, by a model that wrote none of them. All runs were of the `quick` profile, on one machine of 32 cores at a load of about 100.
No record broke any of the five promises.

## Records under faults

| Commit | Check | Result |
|---|---|---|
| 84dbdd48, 844c9516 | The short round of `tests/independent` | 238 of 238, on each |
| 84dbdd48, 844c9516 | `chaos`, 13 faults | passed, on each |
| 84dbdd48 | `chaos`, 6 faults and 2 blackouts | passed |
| 0058752a | The full round under default consistency, interrupted after 25 minutes | 298 passed. Three failed at the moment of that SIGINT, and passed on 844c9516 |
| 844c9516 | The first 27 of its checks of `restart` | passed |
| 0058752a | `chaos restart`, 6 faults each: C++, Fortran with OpenMP, random mappings, and a job that turns strict | passed |

## Finds

| Find | In 0.3.1 | On 844c9516 |
|---|---|---|
| A marked C++ library ignored the program's override of its weak function | right | mended |
| A job cannot go back once it has removed or replaced a snapshot that it had mapped for reading, by a descriptor that may write | the same | open |
| Stores to a `volatile` in a loop make a marked job crawl | under a second | open; the warning names the remedy |
| Such a store within `flockfile` stops a marked job | right | open |

The tests build with `-fno-atomic-volatile` unless they ask otherwise, and users do not. Without that option, on 44e41425, the short round passed 136 checks before it was interrupted. Seven scenes that fill pages through a `volatile` pointer failed, and the four whose messages were read had outlasted their two minutes.

`selftest-wrong_systems` also failed there. It needs `parcels` to go wrong under `entry` within 30 s. In 21 more runs, of both builds and of 0.3.1, that took from 1 to 25 s, so the test can fail by chance.

A program that truncates its output file under `restart` stopped with status 70 after two kills. 0.3.1 stopped it too. It has no case.
Mapping and reading 1,500 small files took 28 s, against 17 s in 0.3.1, in one run side by side.

## Suspicions that came to nothing

Each was a small program, compared with its native run. All but the first two also ran under `restart` with kills.

- 23 atomic and `volatile` operations in four widths, by GCC 12, GCC 15 and clang at four levels of optimisation; three linkers, with `-no-pie`, LTO and version scripts.
- `errno`, floating-point flags, bit fields and `long double` round a `volatile` store.
- A timer's handler that counts in a `volatile sig_atomic_t`.
- C++20's shared pointers, futures, barriers, `atomic::wait`, pools, streams and statics.
- Turning strict within a section, amid atomic updates and new threads.
- Random changes to files, folders and mappings, against a model; NumPy's mapped arrays, h5py and SQLite.
- Seeks in an output file, and appending to one.

One miscompilation proved to be the test's own breach of strict aliasing. `condition_variable_any` with a stop token stops the job, since its callback lies on another thread's stack.

## Changed tests

| Change | Verdict |
|---|---|
| `may_be_held_back` | Wider: a load may now be given up although its bytes have been overwritten since. No check of a value that is read has changed, but random programs can no longer report that wait |
| The restart judge | Stricter. Its limit for a hang grows by 30 s only after a warden has waited for an absent holder. The faults' mix has changed, and 40% of first outages or lossy links are the last fault |
| `going_back_takes_the_jobs_own_file_for_a_strangers_after_it_gave_root_up` | Weaker: it asked for status 0, and now asks for a stop with the reason. Changing user is outside the contract's scope |
| The SIGTERM of a child that has gone | Weaker where senders cannot be followed: it leaves out the grandchild |
| A count under another mutex; a move before a fence | Now checked only in strict jobs, as the guesses behind them were deleted |
| `--trust` and other uses of `--strict`; locks on directories, overlapping mappings, `mremap`, seeks in the output | As strict, or stricter |

## Not checked

Real machines, a release build, Slurm and ssh, the privileged cases, the simulator's seeds, and the rest of the full round, with its second faults while a job goes back.
Agreement under outages and `Request::Overwrite` were read only in part, and had no program of their own. The tests that replace deleted known bugs were not compared with those cases.
