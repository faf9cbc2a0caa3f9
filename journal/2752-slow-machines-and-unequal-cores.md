# A slow machine, uneven work, and machines with unequal cores

## Which is it?

`--profile` blamed a machine whenever its threads came last. Under `static` the last threads of a triangular loop always lie on the last machine, so the advice was to leave out a sound one.

| Evidence | Outcome |
|---|---|
| The laggards' thread numbers | Not built. With one thread to a machine the two causes look alike |
| Instructions retired | Not built. `perf_event_open` is often forbidden |
| Wall time against processor time | Not built. A thread that sleeps or reads a file would count as starved |
| The kernel's count of waits for a core, and a fixed piece of arithmetic that each node times | Chosen |

A machine is slow if those two explain over half of the time that others have waited for it. Slow memory is not seen, and passes for uneven work.

## Threads for each machine's cores

Every machine got as many threads as the first has cores. A node's request to join already had its own number, so the first node now gathers those and sends them with the word that the job runs.
That is one datagram, so they go as runs of like machines, at most 128. They are no part of what `--data` keeps. The default size of a team is their sum.
