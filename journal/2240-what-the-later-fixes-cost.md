# What the fixes up to `aebce4d2` cost, and what failed

## Time

Three runs each in turn, with the `quick` profile, `--nodes 4 --link 2ms,200M --on-failure restart` and no other option, and the inputs of [1870](1870-what-the-fixes-cost.md). Each program gave one digest in all its runs.
`survey` takes over twice as long here as in [2060](2060-what-these-fixes-cost.md), with the same code in the first column. So that entry's run must have had another option, which it does not record.

| Seconds | `604017c8` | `aebce4d2` |
|---|---|---|
| `survey` | 9.31; 9.20; 9.00 | 9.22; 9.10; 9.18 |
| `gradient` | 2.10; 2.02; 2.13 | 2.02; 2.00; 2.01 |
| the whole command, for `rm` of 300 older files | 2.13; 2.08; 2.10 | 2.04; 1.92; 2.06 |
| the same for `mv` | 2.04; 2.00; 2.02 | 2.00; 1.92; 2.00 |

These were timed only once or twice, on a loaded machine:

- Under `continue`, a thread's atomic loads take about twice as long, and a loop that stores to a mapped file and writes within a section took 22 s where it had taken 5.
- A handler that prints every few milliseconds beside a busy mapping of 64 MB makes its job about 17 times slower.

## Fixes that were undone

| Fix | What it broke |
|---|---|
| Stopping an OpenMP task that seems to poll | It stopped a task that counted in memory |
| Letting `--resume` go on behind `tail` | It lost the earlier results |
| Leaving a rank's initialiser to its section | A resumed job was granted half an inner section |
| Waiting 72 s for each thread at the end | A death just then took as long to notice |

## Repeating the suites

The end-to-end suites ran twice on `ee162e17`, at a load of about 117 on 32 cores, and took half an hour each. Both runs failed.

- `ranks_in_c_weather_them_and_leave_one_by_one` reached its 300 s in both. In the first, 200 s went on its reference run, on three nodes. That now uses one.
- `a_worker_that_scribbles_on_its_ring_brings_down_only_itself` failed once, for [a real bug](bugs/tests-neighbours_scribble_made_a_rank_panic.md).

## Two failures that have no cause yet

- `the_constructs_work_in_fortran` hung once in its plain build, on four nodes, with every worker asleep and nothing printed. The same executable then ended well in 2,426 runs.
  The job is strict, so `trust/reentry.rs` and `services/stacks.rs`, which are new, are the first to read. [The cause](bugs/openmp-new_thread_of_a_strict_job_waited_for_itself.md) was later found elsewhere.
- A recorded job of ranks with `--run-ahead` and `auto`, under short cuts, ended because a rank "broke the protocol". Of 32 repeats on a loaded machine, 22 ended well, 7 were judged hung and 3 stopped. Their logs were not kept.
  A node says that from `may_send`, or when a worker's backlog exceeds its posted releases by more than three.
  [A cause of both](bugs/failures-handler_within_a_guests_lock_call.md) was found later. The program is lost, so it is not certain to be this job's.
