# One predictor

**The problem.** Three predictors each knew one of our own programs: long runs, boxes of short rows going upwards, and rows that are dealt round a team.
None saw an array that is indexed `[time][shot]` and walked backwards. And once pages had several writers, a trace of `solver` showed the opposite fault. A worker that
only had a closed page opened again was taken for a stream, fetched its neighbour's planes, and claimed them.

## What was chosen

A loop touches rows at even distances, and an array that is gone through in order is one long row. The pages that a worker already has say how far its row goes on,
and the starts of three rows give a stride, with a sign and a fraction. One function of the pages passed says how many to keep on their way, whatever the stride.

What the node remembers of the faulting page decides what a forecast may bring.

| The page | Brings | Because |
|---|---|---|
| is new | only pages that have not expired | a first pass has no use for what an earlier loop read |
| has expired | only pages that have | a loop that comes round again touches what it touched before |
| was taken away as a test | nothing | all that the loop needs is here |

A grant is at most as long as the run before it, where it was four times as long. A store's grant is a claim, so a grant that runs on into a neighbour's slab makes this node a writer there.

A table of streams for long rows too was considered, and not built. A solver goes through dozens of arrays at once, and the run of granted pages follows any number with no table.

## Figures

The unit tests count the faults that wait, with a network that takes no time.

| Pattern | Faults that wait, at most |
|---|---|
| 2,000 steps of 1, 1.3 or 5.4 pages, either way | 8 |
| 700 rows of one page, 9 to 301 pages apart, either way | 12 |
| 44 rows of 150 pages, either way | 8 |
| a box of 16 rows that is like the last | 4 |

## Wrong guesses

- **That a fault within a remembered row continues it.** `main` had filled the whole array, so that row covered every later fault, and its vertical slice of 200 planes waited for one fetch after another. Only a fault at a row's end now does.
- **That rows which are dealt round a team need a rule of their own.** They are pages with several writers, which move to the node that goes on to work on them. That rule is gone.
