# A loan of `rand` for the whole node

Threads that computed for microseconds between draws ran one at a time. [Earlier entries](1463-draws-from-anothers-loan.md) called that unavoidable, since two *machines* cannot both draw the native numbers without a message.
But the threads of one machine need no message, and a real machine has many.

| Option | Verdict |
|---|---|
| Batches, whose unused rest goes to later draws | Not built. The last batches still leave holes, so a count of hits is not the native one |
| Tentative batches, and a thread is rolled back if an earlier batch was not used up | Not built. It is exact and lets all machines run, but must undo a thread's stores and registers. It is the one way left |
| The state itself in the node's shared memory | Not built. It needs a lock, whose holder may be paused |
| A copy of the state in each thread, and one shared counter of positions | Chosen. A draw is one compare-and-swap, and a step for each number that others have taken |

Four threads of one node make 200,000 draws each, 12 µs apart. These are three alternating turns of `quick` builds, on an idle virtual machine of four cores, with `--workers-per-node 4 --bind false`.

| | Seconds |
|---|---|
| native | 2.29; 2.42; 2.26 |
| before | 11.80; 10.49; 9.77 |
| now | 2.59; 2.35; 2.33 |

A checkpoint does not have the counter. So the borrower closes it at each pause and catches up, and its neighbours drop their copies.

**Left.** Machines still take turns, so such a program runs no faster than on one machine. Under `continue` each thread still does, since a borrower's death would take back its neighbours' draws.
