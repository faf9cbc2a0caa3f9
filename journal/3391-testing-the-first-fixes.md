# 3391. Testing 0.5.0, and its first fixes

## 0.5.0

Three models that had written none of the code tested `5a2cc713` for an hour each.

| Part | What ran | Finds |
|---|---|---|
| Clients' records | 638 jobs with about 4,500 faults: ranks with threads, deep nesting, power cuts, three copies, racks, up to 35 nodes | 3, all by reading the code. The records showed no new breach |
| The core | The suites of libgomp, libstdc++ and glibc, 240 random programs, and 900 jobs that check themselves | 9 |
| The operator's tools | 165 random runs under drains, kills, cuts and resumes, and 60 directed trials | 16 |

The records were checked against P1 to P5, P13, P15 to P20, P25, P29 to P31, P44, P46, P81, P82, P86, P93, P102, P111, P113, P115, P116, P127, P133, P135, P142 to P144, P263, P307, P308, P388 and P389. Security, children and speed were not checked.

## The fixes

Five more models had up to 30 minutes each to break one or more families' fixes. They found 31 bugs, of which 15 were regressions.

| Fixes | Finds | Regressions | What became of those |
|---|---|---|---|
| Sections | 4 | 2 | Mended |
| Undoing, and file servers | 4 | 3 | [Gated renames and removals were taken out](3263-a-rename-stays-one-request.md) |
| Slurm and ssh | 9 | 5 | Mended |
| Compilers, libraries and drains | 5 | 2 | Mended |
| Resuming and memory | 9 | 3 | Two are mended. A job that can take no checkpoint and has printed 256 MB cannot go back |

Nobody has tried to break those second fixes.

## Tests that became weaker

The same models read the tests that the fixes had changed.

| Test | What they found | Now |
|---|---|---|
| `restart/2_held_output…` | Its new program hid that the old one still fails | The old one is a known bug again |
| `limits/2_job_that_rewrites…` | It passes if the job only asks for more machines | As it was left. The documented size was impossible |
| `disks/1_guides_job…` | It preempts the job only while no script runs | As it was left. A preemption that kills a script still needs `--rerun-children` |
| `launch/3_paused_command…` | An admitted doubt passed with the output unchecked | It checks that no line is missing |
| `threads/mapped_signs` | A timer's write-back could satisfy its case of the barrier | As it was left |
| `systems::new_glibc` | It checks nothing unless `NEW_GLIBC` is set | As it was left |

## Leads

- libgomp's `sort-1.c` hangs in one run of three, with GCC 16 at `-O3` and `--on-failure stop`.
- The simulator's `replay 691 --restarts` drops a sound machine while the job forms.
- Of 1,500 random MPI types, 6 differ from Open MPI. Most are structs with misaligned or empty members.
- In a rank with threads, a scattering store is still stepped, and another thread's store during that step is found only by comparing.
- `import h5py` runs `uname`, which bars going back until the first checkpoint.
- With the first task on another machine, `ftell` of standard output gives -1 without a word.
- `add` of a machine whose UDP is blocked restarts the job again and again.
- [Entry 3243](3243-a-watched-counter.md) leaves out a rule: show the count, and end its reader if the holder dies.
