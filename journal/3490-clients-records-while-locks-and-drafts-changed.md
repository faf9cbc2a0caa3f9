# Clients' records, while locks and drafts changed

A model that checked clients' records, and wrote none of the code, ran 872 recorded jobs through 4,909 faults and 1,708 restarts, and 451 further jobs.
No saved write was lost, and no read of shared memory was wrong. It found one way to run out of memory, and four ways in which a finished job keeps an old answer. All five are in 0.5.0 or `db2c9f4c` too.

The builds had the profile `quick`. The jobs had eight cores of a machine whose load was 50 to 190, so locks passed far more slowly than on an idle one.

## The loads

| Load | What it does | What is checked |
|---|---|---|
| Random objects, 206 jobs | Objects of 1 byte to 12 MB change their guards, with atomics, files and OpenMP. Some jobs had packed cells of 1 to 24 bytes | Its record is replayed against plain memory |
| Books, 549 jobs | Up to 16 workers on up to 24 nodes want a few busy locks. Those guard rings, maps of up to 24 MB, growing vectors and cells of 1, 2, 4 and 8 bytes, also nested. Workers pass on hints of what was written under another lock or none, parcels, and clock readings | All content follows from a count of steps. Counts must go on in the order of time, also across deaths. A hinted write must be seen, unless the record shows a later one |
| Arrays, 117 jobs | 100 to 600 MB are rewritten, zeroed, freed and flipped while checkpoints are drafted | Each word is compared with its version, after going back too |
| Histograms, 424 jobs | Bins of 17 types have a lock each. Between phases one thread scans, sorts, moves or frees them, or reads a file into them. 104 jobs had workers killed, and went back to a checkpoint 252 times | The native answer |
| Arrays on small machines, 27 jobs | Five to seven control groups of 500 to 700 MB, of which up to two crash | As above. 16 finished, and 11 stopped for lack of memory |

The first three ran by default (251), under `continue` (157), `restart` (152, and 85 with `--data`), `--run-ahead` (119) and `stop` (42), and as ranks with `--data` (66).
Faults were kills, pauses, cuts, loss, resets, full disks, drains and blackouts. Links had delays of up to 1 ms, and some machines had monotonic clocks of their own.

That covers P1 to P5, P13, P15, P17 to P25, P29, P127, P143, P152 and P241. It judged 14 million steps and sections, 1.2 million hinted reads, 1.6 million clock readings and 1,077 deaths.
The jobs carried at least 548,000 debts and made 605,000 bookings.

The new checks were seen to fail: hints, parcels and content under `--consistency entry`, counts on a changed record, clocks on a skewed one, and arrays on a changed word.

## The commits

| Commit | What was new | Recorded jobs |
|---|---|---|
| `db2c9f4c` | | 164 |
| `c6e0086a` | lazy grants, the clock in sections | 104 |
| `812fe4c8`, `bc387d3c` | heavy tokens, working sets | 173 |
| `fb1dd033`, `07f6bee9` | carried debts, usual pages, rounds | 93 |
| two trial merges of unfinished branches | the same, with sealed pages; the second with lingering tokens | 267 |
| `82e57f8e`, `0f0d3229` | sealed pages; cramped machines | 71 |

Four jobs were not `ok`, through no fault of the product's. Two lost all their ranks, and one moved 100 MB or more over a link of a few megabits.
In the fourth an inner section saved a count that its discarded outer section had raised, which the load should not have done.

## Finds

| Case | State |
|---|---|
| [Threads that read the arrays which have filled `main`'s machine run it out of memory](../tests/known_bugs/limits/2_threads_that_read_the_arrays_which_have_filled_mains_machine_run_it_out_of_memory/README.md) | Open |
| A finished job keeps its answer after a new version of its library is installed | Mended |
| The same after the link to its survey is turned | Mended |
| The same after the search path leads to another plugin | Mended |
| A finished job skips a shot that is added to a folder under `.local` | Mended |

## Leads

- Small machines also run out when the data is only half of one machine, with no fault. It is always `main`'s, and `db2c9f4c` does it too. The jobs hand their slabs from thread to thread, and one frees and maps arrays again.
  That one says that it "has allocated only 0 MB". None was reduced, so the cause may differ from the open case's.
- On `db2c9f4c`, a job that was stopped halfway and calls `realpath` for each shot is resumed after its link is turned, and mixes two surveys. Only the finished job was tried again after the fix.
- Not tried: an idle machine, more than 24 nodes, throttled drafts on purpose, sealed pages in Fortran or Rust, and OpenMP's merges in rounds.
