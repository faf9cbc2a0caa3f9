# Budgets, rounds that remain, and memory over time

## Budgets

Slowdowns of 4 to 16 times had been released, since a test cannot look at seconds. `tests/tests/budgets.rs` looks at counts. Each entry is the largest of eleven runs, three of them confined to two cores, and a count fails at 150% of it.
Most varied by under a quarter. `survey`'s round trips varied from 807 to 3,077 under `continue`, and `migrate`'s messages from 4,025 to 7,575, so those have no budget.

| Considered for round trips | |
|---|---|
| Run at two latencies and divide, as `round_trips.py` does | Needs a quiet machine |
| Count each worker's waits for another node | A barrier of eight hops would count as one of two |
| One logical clock for each node | Counts any chatter, whoever waits for it |
| A depth for each input and each worker, sent ahead of messages | **Chosen.** It follows whichever input comes last, so load lowers it |

## Barriers still have rounds

With tags a barrier needs no round for what happened before it. That is not built. Under `restart` on four nodes, small runs had these:

| | Rounds | Sequential round trips |
|---|---|---|
| `survey --shots 16 --steps 40` | 37 | 331 |
| `solver --steps 40` | 14 | 371 |
| `gradient --stack 1` | 4 | 116 |

Some of them only move the low watermark, and hold nobody up. The next step is to leave `has_only_stepped` set across an acquire where a job has tags and runs ahead.
The oracle would then have to ask less: it wants every earlier save of a barrier on several nodes, where the promise is only of those that happened before it.

## Memory

Resident memory of three nodes together, in MB, every 40 s. The machine was busy, so none made more than 2,100 sections a second.

| | | Sections |
|---|---|---|
| `records --locks 2000` | 116, 116, 118, 118, 117, 117, 116 | 412,000 |
| `scatter --locks 4` | 264, 315, 322, 322, 321, 321, 321 | 246,000 |
| `hot --ring 4M` | 136, 137, 136, 135, 136, 137, 137 | 394,000 |
| small shots of `survey`, `restart` | 127, 127, 127, 130, 134, 134, 133 | 571,000 |
| the same, `continue` | 132, 133, 137, 136, 135, 136, 140 | 190,000 |

The first three are flat. The last two may creep, and five minutes cannot tell.

A loop that creates and joins threads did grow, by 1.3 KB a thread at each copy of the registry: 12 MB for 9,300 threads. The fact of a thread's creation kept what it was handed, which is now dropped when it ends.
After that, 4,600 threads added 1 and 2 MB, and memory moves in steps of 2 MB. A record and two facts for each thread still stay.
An earlier soak had grown from 260 to 509 MB in 33 minutes. Its program was not at hand, so whether this was the cause is not known.
