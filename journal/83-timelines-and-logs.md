# A timeline and a log

**The problem.** A slow job could be seen only in sums, which the node keeps. A node never hears of a fault that its
worker serves alone, nor of the time that a worker takes to wake. The protocol had one log statement, which only the
simulator could show, and Raft's were thrown away.

## Where a worker's time is recorded

Only the last of these was built. The others were set aside by argument, and have no numbers.

| Option | Why not, or why |
|---|---|
| At the node, from requests and answers | It misses what the sums miss |
| `tracing` spans in the worker, with a layer that writes a file | The runtime works in signal handlers, inside the user's process. A killed worker would lose its buffer, and far machines' files would have to be fetched |
| Messages on the worker's line | They would wake the node, and a full line makes the worker wait |
| **Marks in a ring of their own** | The node empties it every 5 ms. Nobody is woken, nobody waits, and a dead worker's marks are still there |

A mark is a time and the state that begins then. States do not nest, so a mark that is dropped leaves a gap and never an
unmatched end. Marks are made where a call begins and ends, and know nothing of how pages or barriers work.

The file is Perfetto's own protobuf and not Chrome's JSON, because two such files joined end to end are one trace. That
is all that machines with launchers of their own need. The five messages are declared with `prost`, which needs no `protoc`.

## What it costs

All this was measured with the `quick` profile on a machine of 32 cores whose load was about 70, so only large differences show.
These are sections a second, of 12 workers on 3 nodes kept to 6 cores, in 7 alternating runs of 2 s: the median, and the range.

| | Before | Both off | `--trace` |
|---|---|---|---|
| `records` | 23,268 (15,596 to 47,999) | 30,221 (15,180 to 32,055) | 27,648 (15,406 to 34,387) |
| `hot` | 28,025 (18,866 to 42,749) | 28,151 (21,440 to 42,376) | 27,487 (15,479 to 36,308) |

The noise is far larger than any difference, so this cannot show that either is within 5%. [Later runs](80-words-and-layers.md) do, with both off.
The code agrees: a call tests an `Option` twice, a log statement compares one global level, and the ring is never touched.
A loop of `lockclock_alive` took 2.5, 3.2 and 3.5 µs of the worker's processor for each call, and 3.0, 3.5 and 3.6 µs when traced.

A section takes 311 bytes of file in `records`, and 301 in `hot`. Interning the slices' names would shrink that, and was not tried.

**Memory.** `records` was traced into a pipe that nobody read for 20 s. From the 10th second to the 20th, the launcher stayed at
21 MB (19 MB without a trace) and no node grew beyond 86 MB (the same). Every answer was right, and each worker had one gap.

## What the first trace showed

For one run of the imaging job on that overloaded machine, `--summary` gave the workers' time as 45% running and 34% at
barriers. The trace of the same run gives 6% computing and 68% at barriers. The summary times waits at the node, so it counts as
running whatever a worker spends on comparing and showing pages, and on waiting for a core.

## The log

Raft's library logs with `slog`, and a drain of 40 lines passes that on. The simulator now reads `tracing` too, so there is one kind
of statement, and the golden traces did not change. The filter is `Targets` and not `EnvFilter`, which would have added
regular expressions to the build for matching spans that we do not have.
