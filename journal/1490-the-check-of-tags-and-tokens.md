# The check of tags, tokens, posted updates and seats

A checker who wrote none of the code read the changes since c75f1bf8, and wrote race-free programs aimed at what they assume. The machine's load was 45 to 110, so seconds say little.

## What was found

| Harm | What | Since | Now |
|---|---|---|---|
| data that cannot be read | `--resume` called every folder of 0.3.1 damaged. The label holds the job's limits, and three changes had added four | 733b2186 | mended by 7eba8c9a |
| wrong answer | `critical cursor = table[cursor]` counted as blind, and read what the section before it had not published | 6344531d | mended by 7f10bc3a |
| wrong answer | in a run of atomic updates a thread kept its old locale, time zone and handlers | 2cbd0670 | mended by 12eb7c03 |
| wrong answer | updates that stayed posted across a counting section were overtaken by a later flag | 451a445f | a case in `tests/known_bugs/runtime` |
| wrong answer | a call through an inline function's pointer runs a trusted library's plain atomics | b586a7ca | a case in `tests/known_bugs/libraries` |
| 13 times slower | a read-write lock beside mutexes under `continue`: 39 s for 3, and 512 kB of changed bytes for 473 B | shared stacks | mended by 9efdef50: 4 s |

The fourth came from a random script, and the others from reading. No tag, token, stolen chunk, lane, stack or deposit gave a wrong answer by itself.

## What was run

Only `handovers.c` is kept, in `tests/independent`.

| Program | Runs | At |
|---|---|---|
| `handovers.c`: sixteen kinds of hand-over and eleven of store, on globals, heap, mappings and another thread's stack | 74, with `stop`, `--run-ahead`, `restart`, `continue`, `--link 1ms` and two workers to a node; 4 with `--cache 1M`; 2 strict | 2da9ed4e, ae3d320f, 0db8f9c0, 12eb7c03, 9efdef50 |
| The same, and dynamic loops that allocate, while two nodes are killed | 9, each with two restarts | 2da9ed4e, ae3d320f, 12eb7c03 |
| 41 OpenMP scenes of posted updates beside plain accesses, nested regions, tasks, `free`, files and signals | each in 5 settings, one at `-O0` | 2da9ed4e, 0db8f9c0 |
| 25 services, each used within a run of atomics and handed over by one more | each in 2 settings | 2da9ed4e, 12eb7c03 |
| Local statics that others find by the inline test; stolen loops; flags beside interleaved pages | 4, 4 and 24 | ae3d320f, 12eb7c03 |
| A team on a seat tells of a step in one of ten ways, and its node is killed; or both members crash | 20, half of them ranks; 2 | 2da9ed4e, 7f6a306c |
| A handler's atomics beside merges at barriers | 6, with 1,005 signals, none lost | 7f6a306c |
| `run.py` with `TESTED_CONSISTENCY=default`: the short round; `--full` of six clients | 238 checks; 89 before a time limit | 0db8f9c0, 6b1303ce |
| Folders of 0.3.1, after an end and after a kill amid nested sections, then with one folder lost | 2, equal to what 0.3.1 resumes | 7f6a306c |

One scene, which mixes plain stores with a million posted updates, did not end in 60 s under `stop`, and took over 10 s with `--link 1ms`. OPENMP.md says that such pages are slow.

**A wrong turn.** The first quarter of an hour tested a stale binary, in which the blind section's bug could not show. Only the rows above count.

## Changed verdicts

| Change | Verdict |
|---|---|
| The Slurm filter's case accepts a stop (f6fcc813) | Weaker by that stop, but it demands status 70, the reason and no later line, and the control may not stop. A line-buffered filter that has dropped a line now stops a job that loses `main`'s machine, which went on before. Read, not run |
| A seek in ranks' output (a0d467fb) | The test only adds. Fortran, C++ and Python ranks and their children, with the output in a file, are not stopped |
| An initialiser within a section (6ff277a5) | One older test now demands a stop for what was half a section, and `half_section.c` no longer has its initialiser write shared data; the new tests cover that. A first `printf`, string stream, exception or regular expression in a dying section does not stop the job |
| Claims by removal (a68494ed) | The older test was only split in two. The new ones have both outcomes. Read, not run |
| Ranks' pipes (1a855785) | The two changed tests are as strict. But they were right programs, which only woke each other by a pipe, and such programs are now stopped. A Fortran logger's pipe and `popen` are not |
| `assert_sound` from 0.5 to 0.4 (9bc3e2f2) | A fifth weaker, and the commit gives no reason. The measure now leaves out waits for a core, and the line above it already allowed 0.4. No promise rests on it |
| The oracle, for tags | Weaker: an acquirer that does not follow a publication may miss what that had only heard of through third locks. All who follow it must still see that, and promise 4 is unchanged. No history was found that it accepts and the contract forbids |
| The oracle, for seats | Weaker: a deferring member's writes are owed at its next acquire or publication, as the contract allows. Telling by a system call or by output is checked only on real processes |
| The proofs of the three older wrong answers | Those for the loop of jobs and the process id hold. That for the polled mapping holds only for a copy: its own last line names a fix for one machine, where its case runs |

## Not checked

Real machines, clang, Fortran's reductions, a machine's death under `stop` with tags, and the simulator. The kills of a seat's node came some tenths of a second after the telling, so a short window could hide there.
The first offer of a signal during a leader's merge ([1430](1430-posted-updates.md)) could not be hit.
