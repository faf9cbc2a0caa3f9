# Numbers that come round again

## Stacks

A thread's stack lay in the plot of its number modulo 34,800. So thread 34,801 was given the stack of thread 1, alive or
not, and once both had shared theirs each overwrote the other's locals. A dispatcher's child could even be given the dispatcher's own.

The tests missed it because the largest run made 8,192 threads. The simulator shrinks limits, but has no stacks. The number of
plots is now one of the job's limits, and real processes can run with the shrunk ones, so a test of 650 threads goes round three times.

Smaller plots would only have put it off. The registry could deal plots, but it would have to know of stacks and of who has
lent them to whom. Instead a late thread takes a plot for itself, under the lock of a shared record: the first whose tenant has
left, and that is not the plot of an ancestor whose stack it still maps. The first 34,800 pay nothing.

## The others

We then searched the runtime and the node for narrow counters, casts and remainders.

| Number | Comes round after | What was done |
|---|---|---|
| The mark in a finished `pthread_once` or C++ guard | 65,535 of one worker, or 65,536 workers | A worker could take a new word for one that it had seen, and skip the lock. Marks are now never used twice |
| The writer's name in a stamp | 16,384 workers | It only breaks ties between racing writes. Listed in the limits |
| A barrier's instance | 2^32 set-ups by one thread | It only tells a barrier from one that a death broke. Left |
| Threads' numbers and handles | 2^31 threads | The registry's records would fill any machine first. Left |
| Keys, and blocks over 256 MB | never | They run out, with `EAGAIN` and `ENOMEM` |

## A table that only grew

A node kept the entry of every worker that it had ever had, and walked all of them at each join and each round. An entry now
goes when its process has ended, the registry knows, and nothing is owed to it. A late message may still name the worker.
Proving that none does, across a change of epoch, looked fragile; so such a message makes the entry again, in the one state that every
departed worker's is in. No test had looked at what a node keeps per worker. The registry still keeps a record of each thread,
since any of them may yet be joined.

## A symbol that was not there

The library stands in for `__cxa_guard_acquire`, and left unshared guards to the next definition. A C program that loads a C++
library with `dlopen` has no next definition: the C++ runtime is in that library's own scope. Every C++ test had been linked as C++.
Opening `libstdc++` by name would fail for other runtimes, and for one linked into the library. A guard is a word and a futex, so
the library now keeps unshared ones itself.
