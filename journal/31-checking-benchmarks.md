# Checking every answer without slowing the benchmark

A benchmark of a shared memory that is not checked measures nothing: dropping writes is very fast. But a check
that sends messages of its own would be measured too.

| Workload | In each section | At the end |
|---|---|---|
| `records` | the record is a whole version, and no older than this worker's last | the counts add up to the sections |
| `hot` | the same, for the newest record of the ring | the count, and every record in the ring |
| `scatter` | the record is zero or a whole version | another worker retraces each worker's choices |
| `stencil` | | every cell equals a private run's, bit for bit |

**A record checks itself.** All 320 bytes are a hash of the place, the count and the first writer. The count is
multiplied by an odd constant, so that all eight of its bytes change. About one byte in 256 happens to keep its
value, which makes diffs ragged, as real ones are. Forcing every byte to change would have flattered the
system. `changed_bytes` counts the bytes that really differ.

**Scatter has 200 million places,** too many to read back. A count for each lock would make every section touch
a second page. Instead the audit replays a neighbour's random choices from the seed. Adding up the counts of the
places that a worker found empty is not enough: if two workers both wrongly find a place empty, each claims a
count of 1, and the total is right. So a record names the section that founded it, and counts only for that one.

**The stencil's reference costs 3% of a run.** The wave starts as noise that repeats every 8 planes round a ring
of slabs, so a private ring of 8 planes gives every cell exactly. Comparing the slabs with each other would
miss a fault that hits all alike. An analytic standing wave would need a tolerance, under which one stale byte
could hide.

**After a death** nobody knows how many sections the dead saved, so the data must show at least the survivors'.
That is weaker; `lockclock chaos` is the strict check of failures.

**Waits that end after the window still count** in the percentiles. Otherwise a worker that starved until the
end would not show at all.
