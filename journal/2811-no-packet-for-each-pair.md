# 2811. Nodes start, and enter epochs, without a packet for each pair

A start took about 4 N² packets. We took that for the first epoch's reports, but the first epoch has none. It was four other things.

| Source | Now, in a job of over 32 nodes |
|---|---|
| [Handshakes ahead of need](25-sealing.md), with half of all nodes at once | 16 at once, and then four a second. All are still made in time, and a busy lock's first rounds may wait for some |
| A node that was still outside the job after a second greeted all, and after 3 s every launcher asked all | Only the first node does. A job forms once that has met the others |
| Each join request went to one more node | One a second, once the node has promised |
| A farewell to each, which needed a handshake too | Only to those with which a message has passed |

Datagrams of a job with one thread that starts and ends, on emulated machines at a load of 120 to 200, one run each:

| Nodes | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| Before | 1,592 | 5,056 | 16,953 | 60,320 | not run; 180,594 to the first barrier in 0.4.0 |
| Now | 1,388 | 4,971 | 10,726 | 28,287 | 69,714 |

That is 168, 221 and 272 for each node from 64 on. What still grows is heartbeats and join requests, since the start takes longer on shared cores.

## Epochs

`Entered` and `Reported` went from each to each. A tree could gather them, but a report also proves that all before it on *that link* has come. So a member still reports
directly wherever it has sent anything in the epoch, or has anything unacknowledged. The coordinator, which heard from all anyway, counts those and vouches for the rest. That is one more hop, so small jobs keep the old way, and so do jobs with `--data`.
In the simulator a death takes 40 packets for each node, at 40 machines and at 160. A job whose nodes all have business with each other still sends those messages.

**Random seeds hardly test this.** With every direct report left out, 300 passed. Among seven machines each keeps a copy for each home, and its confirmation comes behind its locks on the same link. The story needs 40 machines.
No seed or story shows that a report must wait for the last epoch's unacknowledged notices, so that rule has no planted bug. It is kept, since the old code had it for free.

## On real processes

`benchmarks/many_machines.py`, under `restart`, on 32 cores at a load of 150 to 250. A rack of a sixteenth, with `main`, is killed after the first checkpoint. Each ended with the native digest.

| Machines | 64 | 256 |
|---|---|---|
| A warden's threads: median, most | 19, 22 | 19, 22 |
| Its descriptors: median, most | 38, 214 | 40, 600 |
| Threads in all | 1,988 | 7,731 |
| From the kill until the successor speaks, with a timeout of 5 s | not noted | 6.9 s |
| Until the workers run again | not noted | 18 s |

The first try at 176 took no checkpoint in four minutes, at a load of 480. The script polled `lockclock status`, which asks every emulated machine's warden, and each of those asks every node. Real machines have one warden each.
