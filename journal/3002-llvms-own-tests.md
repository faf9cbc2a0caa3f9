# 3002. LLVM's own OpenMP tests

They are those of `openmp/runtime/test` in LLVM 19.1.7, but for the tools' interface. Each was built by `lockclock cc -O2` round clang 22 or 23, and run on 2 nodes of 2 threads, at a load of about 80. Only the first three commands of each were run.
28 of the 265 fail natively when so built, and are left out.

| | First form | Now |
|---|---|---|
| Passed | 165 | 190 |
| Refused, with a reason | 38 | 29 |
| No end in time: 40 s then, 100 s now | 12 | 3 |
| Failed | 22 | 15 |

One of the 190, for `omp_display_env`, was mended after the last whole run, and run again by itself.

None of the 15 computes a wrong value. Each asks for something that a job does not do:

| Tests | They ask |
|---|---|
| 7 | That threads be bound to places, or that a wrong list of those draw libomp's warning |
| 2 | For libomp's warnings about other variables |
| 3 | That a task be deferred, while its maker goes on. That is the open bug of tasks that wait for each other, and so is one of those that did not end |
| 2 | That `guided` chunks shrink as libomp's do |
| 1 | That `cancel` take effect |

The other two that did not end are slow. One passes 100,000 `ordered` turns round the team, and passed when it was given 400 s. The other was not given longer, but its two siblings pass.

The refused ones use `detach` or proxy tasks (11), tasks of `target` (8), rare atomics (3), lists in `num_threads` (2), libomp's internals (2), `kmp_set_defaults` or `fork`.

## What they found

- A task with no routine, as `taskwait nowait` makes, crashed. A proxy task counted as done when its routine returned.
- `schedule(simd: runtime)` ignored the vector's width, and `omp_get_schedule` called `static` monotonic, as only libgomp does.
- A pool did not count a block's header, and `omp_pause_resource` failed.
- libomp [aborted when two threads started it](3000-llvms-openmp.md#what-went-wrong).
- `OMP_DISPLAY_AFFINITY` was ignored, and a `single nowait` could not wait for a later one.
