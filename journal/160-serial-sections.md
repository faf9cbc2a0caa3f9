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
promises apply. A thread gives the lock up before each wait, ours or the kernel's, and when it is found spinning. So it adds no deadlock.
Work outside mutexes still runs in parallel, which for `sort` is its first phase.

It cannot be every program's default, since it ends all concurrency between locks. At first it was only an option.

## The runs with the option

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

## Making the default right

All of `sort`'s mutexes publish, since it signals while it holds them. So one hope was to make a publication visible all at once: send
every notice first, let nobody fetch until that is done, and take all of a worker's stale pages whenever it is given a newer one. It was
not built, since it leaves two holes. A page that a worker has mapped changes under it when a neighbour fetches that page. And the writer's
neighbours see the end at once, in the image, so what they derive from it can reach another node before the end does. Closing those takes pages from running workers.

Instead `auto` turns to serial sections by itself. It needs a sign that `sort` gives before its first racing load, and that other programs seldom give.

| Sign | Verdict |
|---|---|
| A signal under two mutexes | Any program that queues an object while it holds that object's mutex would lose its concurrency |
| Two such mutexes whose data share a page | The same, if the objects are in an array |
| **A signal under three mutexes** | One thread is telling the users of a second mutex about its work under a first. Nobody merges under a parent before that |

This is a guess at the program's intent, and no proof of a race. `two_mutexes.c` has no condition variable, so it still needs the option. Mutexes
that do not publish never become serial, and cost one more look at the worker's own state. Sections that are open at the first such signal
join in at their next publishing mutex, so one that ends without taking any is not covered.

`handover.c` is the pattern. These runs are of four posed nodes under `stop`, on idle machines of 4 cores, without link-time optimisation.

| `auto` | Before (afaf4fc) | After (9ed8c3f) |
|---|---|---|
| Runs of `handover.c` that fail | 40 of 40 | 0 of 300 |
| Crashes of `sort --parallel=4`, on 270,000 lines | 1 in 200, above | 0 in 462 |
| Seconds for that, the median on each of three machines | 1.7, above | 4.3, 5.6, 7.1 |
| Seconds for `--parallel=8` on 100 MB, on each of four machines | 65, 67, 130, and a crash | 78, 91, 124, 96 |

## Why it is slow

Only 3 s of a 51 s run went in waiting for pages. `sort` prints a line by storing a newline in the text, and putting the zero back afterwards. It does
so under the root's mutex, and sorted lines lie anywhere. So the root's sections store to thousands of pages each, and change none.
A store in a section needs a private copy, and the page is mapped, since the merge has just read it. That is a signal and six system calls. On 30 MB,
390,000 lines took 238,000 signals and 304,000 `mmap`s, in 9.3 s. With `-k`, every comparison stores to the text too, and one run took 181 s.

f5d3f87 copied a block's pages for loads too, once a large section had three copies there. That left one `mmap` in seven, and the 100 MB took
56, 58, 150 and 60 s on those machines. It was dropped: a section that reads a large array and stores to one page in twenty would copy all of it.
What remains is a signal and a copy for each page that a section stores to, which is how writes are bound to locks.
