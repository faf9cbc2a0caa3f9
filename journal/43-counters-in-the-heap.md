# Workers' own counters beside each other

## The problem

A threads program keeps its statistics in an array of structures, one for each worker, and so on one page.
`benchmarks/threads_records.c` runs `records` that way. With its counts on the stack it kept up with the ranks version. With
one count changed inside each section and one outside, it ran at half that rate: 15,500 sections a second against 30,800,
and 318 µs of processor time a section against 159. (8 nodes, 64 workers, medians of two 4-second runs, on a machine at load
110. Rates there vary by a factor of two, so processor time is the better guide.)

Every grant brings some other worker's count, so the page was dropped and fetched again for nearly every section.

## What was tried

| | µs a section: counts on the stack, inside sections |
|---|---|
| At first | 159, 318 |
| The node sends stamps only for bytes that the worker has too | 143, 283 |
| Pages that keep changing stay open, and the grant brings them up to date (f9a4d84) | 152, 209 |

The profile then showed a search through all 20,000 locks that had ever written the page, at each merge: 6 µs a section.
It is a bisection now.

**The first form was wrong.** In f9a4d84 a page that changed only *between* sections stood open too, and a section in which
it did not change carried nothing of it. The simulator failed at seed 2572: a worker may store a value unlocked, and the
same value again under a lock, and only a fault shows the second store. Since 6551502 only pages that sections change stand,
and every section counts as writing them.

Opening the other kind ahead, as each section ends, was tried as well. It saves one fault, which could not be told from
the noise (79.9, 94.7 and 78.1 µs against 79.9, 79.4 and 122.1, on one core), so it was dropped.

## Where it stands

At a5133b6, on one otherwise idle machine of 32 cores: 8 nodes, 64 workers, no skew, each mutex beside its record;
medians and ranges of three 8-second runs, taken in turn. Bytes are the whole job's, its start and end included.

| | Sections a second | Of the ranks version | Bytes on the wire a section | Of the ranks version |
|---|---|---|---|---|
| `lockclock bench records` | 160,000 (101,000 to 177,000) | | 1,227 | |
| Threads, counting on their stacks | 172,000 (152,000 to 184,000) | 1.07 | 1,213 | 0.99 |
| Counting in the heap, between sections | 163,000 (160,000 to 190,000) | 1.02 | 1,214 | 0.99 |
| Counting in the heap, inside sections too | 100,000 (87,000 to 103,000) | **0.63** | 1,436 | **1.17** |

The aim was 0.9 of the rate and 1.1 of the bytes. The last row misses both.

A count that changes inside sections is part of every lock's state, by the rules. It has to be saved and granted like the
record itself, and merged into a page with hundreds of stamps. That is what is left.

## Publishing before the lock

Splash-3's barriers are a mutex and a condition variable, and each thread published its step's writes while it held the
mutex, one after another. A worker now publishes before it asks for a mutex that it knows to publish. Seconds before and
after, three runs each at load 100: ocean 8.0, 8.2, 9.5 against 7.4, 6.9, 8.4; lu 0.93, 0.87, 0.81 against 0.76, 0.71,
0.72; fft 3.4, 2.7, 2.8 against 2.9, 2.6, 2.9; radix 1.3, 1.6, 1.3 against 1.6, 1.5, 1.4. It is a smaller gain than
expected, and radix has none.
