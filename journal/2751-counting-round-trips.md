# Counting round trips without a clock

## The problem

A construct's sequential round trips were found as the slope of its time between two `--link` delays. That takes seconds, and a loaded machine spoils it, so no test could rest on it.

| Option | Outcome |
|---|---|
| Count publications and hand-overs of locks | Not enough: it says nothing of what overlaps |
| One Lamport clock for each node | Not built. A node that has served another's chain would begin its own from there, so load would turn parallel work into a sum |
| A depth for each input, passed to all that it causes | Chosen |

A message is one deeper than its cause, and a worker as deep as its deepest reply. Nothing is sent until a worker calls `lockclock_hops`, and a node that hears a depth passes it on, so it needs no option.

The first version took only the last input to come as the cause. Some rounds then counted 0, since an acknowledgement from an earlier measurement had released an arrival. Arrivals and timers now follow from the node's deepest worker. Under load 64 nodes still counted 0, since a barrier's last signal could be older than the measurement. Such a passing now follows from the deepest signal.

## Against the slopes

On 16 nodes, at a load near 100:

| | Slope from 20 to 60 ms | Counted at 4 ms |
|---|---|---|
| An empty region | 1 | 1 |
| Ten barriers | 6 | 6 |
| A reduction of two variables | 17 | 15.5 |
| `dynamic`, two chunks each | 32 | 33.5 |
| 100 calls of `rand` | 79 | 80.5 |
| A reduction of one `long` | 76 | 46 |
