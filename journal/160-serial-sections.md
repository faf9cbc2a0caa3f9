# A race that one machine forgives

## The problem

GNU `sort --parallel` crashed now and then, under `release` too. In each of eight crashes that the kernel logged, a thread read address 0 inside libc.

It merges along a tree, and each node has a mutex. A thread that holds a child's mutex appends sorted lines to an array, and then stores
the array's new end in the *parent*. Another thread holds the parent's mutex, and merges up to that end, which it loads again for each line. So the end is written
under one mutex and read under another. On one x86-64 machine stores are seen in order, and whoever sees the end sees the lines.

Here the end and the lines lie on different pages. A reader can fetch the first, or be shown it by a neighbour's unlock, while it still has
an old copy of the second. It then finds a line that is all zeroes, and follows its null pointer. `two_mutexes.c` is that pattern alone. Under `release` it failed
in 2 runs of 5.

## Why the tests missed it

Every program under test was free of races, as the memory model asks, and the oracle makes random programs so. `sort` was run a few times, and passed.

## The options

Only the last was built, so the others' costs are reasoned.

| Option | What it would take |
|---|---|
| Keep the order of stores, for every program | No byte of a section may be seen until every old copy of its other pages is gone. That is a round trip more in each unlock, and taking pages from workers in mid-section: the single-writer protocol that this project exists to avoid |
| Notice the race, and warn | The reader only loads, and loads are not followed |
| Let mutexes exclude each other when their data share a page | Thirteen records share a page in `records`, and would lose their concurrency for nothing |
| **One section at a time, when asked** | One more lock, which a thread holds whenever it runs with a mutex held |

`--consistency serial` is that lock, on top of `release`. It orders any two accesses that are made under mutexes, so the race is gone and the usual
promises apply. A thread gives the lock up before each wait of ours, so it adds no deadlock. Waits in the kernel are the exception, and are in the limits.
Work outside mutexes still runs in parallel, which for `sort` is its first phase.

It cannot be the default, since it ends all concurrency between locks. So `sort` without the option still crashes now and then, and nothing warns of that.

## The runs

`sort --parallel=4` of 270,000 lines on four posed nodes, under `stop`, built without link-time optimisation:

| | `auto` | `release` | `serial` |
|---|---|---|---|
| Crashes, on idle machines of 4 cores | 1 in 200 | 1 in 200 | 0 in 200 |
| Crashes, on 32 cores at a load of 30 to 55 | 3 in 150 | 5 in 150 | 0 in 86 |
| Seconds for a run, about the median, on those of 4 cores | 1.7 | 1.8 | 5.8 |
| Seconds for `--parallel=8` on 100 MB, there: one run, with the native bytes | 50 | 55 | 60 |

Natively the last takes 1.2 to 1.6 s. Those counts of crashes alone would prove little; the argument above is what the cure rests on.

**A wrong guess** about that slowness was that sections waste time on private copies of the text that they only read. Making fewer after
some had been in vain changed nothing (60 s against 56), and was dropped. The threads spend four fifths of their time waiting for each other's sections.
