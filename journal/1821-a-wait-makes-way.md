# 1821. A rank's thread that waits makes way

A rank is one worker, which makes one call at a time. So a thread that waited for another rank's halo kept its own rank from sending one.

| Option | Verdict |
|---|---|
| Return as if woken whenever another thread has a call | Lost. The contract allows no spurious wake-up |
| Adjourn the wait, as [for a handler](910-waits-that-are-adjourned.md) | Not enough. A worker had one place in a queue, and a rank may wait for two neighbours at once |
| Give each wait a name, and make it in steps: join the queue, sleep, lock | **Chosen** for every rank that has had a second thread |

The sleep ends whenever another thread has a call, and the wait keeps its place. It comes back after an eighth of the time that it has lasted, and at most 10 ms. So two waits at once poll their node, and nothing crosses the network.
That replaced the put-off waits of [entry 821](821-a-try-out-of-turn.md), with their spurious wake-ups.

A barrier that has lasted for 20 ms gives up the turn, and is adjourned for other threads' calls. To do so at once would close a mesh for each stray fault.
A wait for a mutex still holds its rank up: a store that was served meanwhile would have its page closed again, and the mutex's holder must not wait for anybody.

The command takes a job for deadlocked when all its workers have been blocked for ten seconds, which a thread may now be while another computes.
So a blocked thread looks at the others in `/proc` each second, and counts only if all are in a futex with no deadline. Two threads that both wait in a region are never found so.
