# Churn, and the cost of each fault

The aim: with a tenth of its machines replaced every minute, with notice, a job keeps 80% of its undisturbed speed.

`benchmarks/churn.py` ran a job that names no mode on 20 emulated machines in 5 racks, with links of 2 ms and 200 MB/s, on one quiet
machine of 32 cores (the `quick` profile, cb74d75c). Each machine rewrites all its 128 MB in every step, 15 times a second, so every
checkpoint is a whole one. The program checks its data at the end, and was right in all six runs.

## Churn

Two machines were drained and then added, twice, 25 s apart, in each of three runs.

| | Range |
|---|---|
| `drain` returns after | 2.7 to 3.5 s |
| `add` returns after | 5.2 to 5.3 s |
| Speed | 57 to 58% |
| Time lost for each replacement | 10.5 to 10.8 s |

At one replacement a minute that comes to **82%, by arithmetic**. The margin is thin, and ten minutes have not been run, nor real machines.
The cost grows with what each machine has changed, so a job that rewrites much more than 128 MB a machine misses the aim on such links.

A replacement is two regroupings, each with a checkpoint and a restart of all machines, and between them two machines carry double.
Adding the new machine as a spare, and taking it in at the drain's own restart, would save about half.

## Faults

Three runs. A stall is the longest time between two steps. Each fault came 2 s after the job had recovered from the last, so the work
lost is that of 2 s; it is up to a whole interval between checkpoints in general.

| Fault | Stall | Work lost |
|---|---|---|
| `drain` | 2.5 to 3.6 s | none |
| `add` | 2.9 to 4.0 s | none |
| SIGTERM to a machine | 2.5 to 2.7 s | none |
| A node is killed | 0.8 to 0.9 s | 2.2 to 2.4 s |
| `main`'s machine is killed | 7.0 to 7.2 s | 2.2 s |
| A rack is killed | 7.5 to 7.7 s | 2.1 to 2.2 s |

Five seconds of the last two are the failure timeout.

In the simulator, `monitors::nor_among_a_thousand_machines` has 1,024 wardens start, take a checkpoint, lose a rack and finish.

## A program that kills itself

A worker's SIGKILL is a failure of its machine under `restart`, so a program that sent itself one was run ten times and lost its
output. For a job that names no mode, sending it is now irreversible, and a worker's SIGKILL ends the job as under `stop` whenever it
cannot go back, or has reached its last try. A job that names `restart` still goes back.

Left as it is: Python asks for the offset of its output as it starts. With `> log` that borrows the real file, so such a job cannot go
back until its first checkpoint.
