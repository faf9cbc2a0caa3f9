# A profile

**The problem.** For every slow program the summary said that most of the time went at barriers, which is where all threads but one
wait for any cause. A trace had the cause, but no line of the program, and took half an hour to read.

## How a wait is charged to its cause

Only the last was built. The others were set aside by argument.

| Option | Why not, or why |
|---|---|
| Sums for each worker and place, and blame the busiest worker | When another thread is last each time, as behind a `critical`, its delay looks like the barrier's own cost |
| Histograms of waits, taking the shortest for the last thread's | They merge well, but one slow episode among many quick ones is lost, and that is often the one that matters |
| The critical path through the whole trace | Every mark would have to reach one machine, and the machines' clocks would have to agree |
| **One record for each node and episode of a barrier, with its busiest thread's time** | Durations need no common clock. Records merge in any order, and a team on one node is settled there |

Nothing in `protocol` takes part. The worker's marks are those of `--trace`, and a node sends its sums every 100 ms, with the phases that
are under way. So a job that is killed has lost little, and no mode needs an orderly end.

While `main` is alone or leads OpenMP regions, its own time line is the wall time. Threads that it has created share the time until it has joined them.
The last row is what remains, so the sum of all rows proves nothing. Without that row it was 99% of the wall time for `solver`, and 97 and 98% for `gradient` without and with `--stack 1`.

**Lines.** A fault has its instruction at hand, and mutexes and OpenMP's barriers say who called them. All else unwinds the stack to the first frame outside the
runtimes, so `memset` within `calloc` gets the program's line with no hook for either.

**Round trips** are waits of at least 100 µs during which the node sent or received. One such wait may be several hops, so it is a lower bound: on `solver` the table has
39 for each step, where runs at two round trips had shown 57. We meant to compare each wait with the transport's own estimate, but that starts at 10 ms and is rarely sampled.

## Wrong guesses

- That `main` reading an array in each step would show as faults. After two steps the pages come with the barrier, and 59% of the time went to the innocent region before it.
  Now a barrier's bytes go to the line where `main` last read in bulk, if they flow one way and are about as many.
- That one frame names an allocation. All of `gradient`'s were one line of a wrapper. Two frames are kept, inlined ones included.
- That advice could go by single rows. seismic_cpml lost its time in some ninety places, none above 13%. Rows with one cause are now added up.
- That a node could count `main`'s threads. After a restart it had not seen them created, and 43% of the time went to a join. The worker counts them, and tells its new node.
- That unwinding through our own signal frames was safe. It worked until a change elsewhere put the return trampoline right behind another function, and then every
  profiled program crashed at its start: an unwinder looks up the byte before a return address. The trampoline now follows a `nop`, as libc's does.

## What it finds

These ran before pages could have several writers, on 4 posed machines of 4 threads with `--link 2ms,200M --on-failure restart`, at the sizes of [280](280-an-emulated-link.md).

| Program | Its worst rows, as shares of the wall time that were lost |
|---|---|
| `solver` | the sponge, whose loop has other bounds, 20%; the stencil 17%; the faces, shared out by rows, 16%; the reduction's region 14% and its lock 11%; the receivers 8%; `main`'s scan 4% |
| `gradient` | forward, faulting on `records`, which is indexed by time and then by shot, 29%; backward over the same 17%; the `calloc` of the fields 9% |
| `gradient --stack 1` | forward 26%; the `critical` 20%; backward 10%; the `calloc` 6% |

A slow machine cannot be told from one whose threads have more work, and the advice says so. On a crowded machine it named a posed one for `gradient`, from two passes.

## What it costs

Four threads on 4 posed machines at `--link 2ms,200M`, with the `quick` profile, on 32 cores at a load of about 100. These are the medians of 9 alternating pairs,
in seconds. Single wall times strayed by up to 30%, so only the processor times can show 5%.

| | Wall, off | Wall, on | Processor, off | Processor, on |
|---|---|---|---|---|
| `solver`, `restart` | 7.38 | 7.31 | 10.98 | 11.25 |
| `gradient`, `restart` | 5.05 | 4.56 | 9.65 | 9.77 |
| `survey`, `--run-ahead` | 6.31 | 6.09 | 16.64 | 16.69 |
| `wave`, `--run-ahead` | 5.03 | 5.18 | 9.78 | 9.63 |

At first the rings were emptied every 5 ms, as for a trace, and the first three took 7 to 9% more processor time, probably because a node spins after each waking. Now it is every 25 ms.
A `pthread_barrier_wait`, which unwinds, went from 1.8 to 3.5 µs for a lone thread. With the profile off, a call or a fault tests one more flag; that was not timed apart from other changes.
