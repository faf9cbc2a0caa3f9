# Tasks on all threads

## The problem

Each OpenMP task ran at once in its maker. 96 shots of 0.1 s that were tasks took 10 s on eight threads, and a task that waited for a later one hung.

While `single` makes tasks, the other members wait at a barrier of the job's, which nobody can leave until all have come. And an offer takes round trips, where a task run at once takes well under a microsecond.

## Getting the members out of the barrier

Only the last of these was built.

| Option | |
|---|---|
| Every barrier waits at a queue first | Each member takes a lock at each barrier, which now takes one hop |
| The same, only in files that import a function of tasks | MKL does, and so would a solver with one task for its output |
| Keep tasks until the maker comes to the barrier too | It fails for `taskwait` and `taskloop`, and a maker that reads shots would overlap nothing |
| The maker passes an extra barrier with them, at its first task | A team without tasks sends nothing more |

That extra barrier would deadlock if some member waited for the maker elsewhere. So the maker first asks, by RPCs, and comes only if every member waits or is a maker too (`protocol::tasks::RollCall`).
It passes two, since members that stay at a region's end have promised a second. The price is that one member which is busy with something else keeps all tasks in their makers. A barrier that a worker could withdraw from would mend that.

## Which tasks to offer

A task's length is unknown until it has run, and running the first shot at once to find out can double a job's time. Holding tasks back for a batch hangs a maker that polls for one. So each construct has an account on the board:
four offers for each thread on trial, after which finished tasks must pay for further ones.

`fib(30)`, 2.7 million tasks on eight threads and four nodes, on a loaded machine:

| | Sections | Processor time |
|---|---|---|
| All run at once, as before | 5 | 1.2 s |
| A task pays for as many offers as its length allows | 1,529 | 6.1 s |
| It pays for three at most, and a pause lasts 16 offers, not 8 | 619 | 2.6 s |

The first rule spent what the long tasks near the root had earned on leaves. Declining nested offers while no member is idle gained nothing that could be told from noise when every thread has its own recursion: 773 sections, against 473 to 738.

## Figures

Seconds on a quiet machine of 32 cores, with `--nodes 4 --workers-per-node 2` and eight threads. Each is the range of three runs, old and new in turn.

| | Before | Now | Before, `--link 2ms` | Now |
|---|---|---|---|---|
| 96 tasks of 38 ms | 3.61-3.63 | 0.52-0.56 | 3.62-3.65 | 1.18-1.96 |
| 300 tasks of 3.8 ms | 1.15-1.16 | 0.20-0.21 | 1.19-1.20 | 1.43-1.52 |
| `fib(30)` | 0.38 | 0.36-0.40 | 0.38-0.39 | 0.84-1.50 |
| `fib(26)` twice in each thread | 0.15-0.20 | 0.23-0.44 | 0.18-0.21 | 0.39-0.42 |
| 200 regions, each a `taskloop` of 256 tiny tasks | 0.04-0.14 | 0.10-0.14 | 0.51-0.55 | 2.04-2.05 |

So short tasks lose up to a second and a half on a slow link. Most of that is probably the trial, which a construct has once in a team's life. Offering a `taskloop` in one section would shorten it.

The board is a state machine in `protocol`, tested with 1,000 random trees of tasks and orders of turns. The simulator does not drive it: it is ordinary data under an ordinary lock, which is also why a checkpoint needs to know nothing of it.
