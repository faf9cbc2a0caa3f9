# Wardens among a thousand machines

Each warden beat to every other, over a connection with a thread at each end. Sixteen emulated machines had 918 threads, and 256 would have had over 130,000.

## Who hears whom

| Option | Beats in a tick, among 1,024 | |
|---|---|---|
| All to all | 1,047,552 | Any majority goes on, and every link is watched |
| Gossip, or a ring of watchers | a few thousand | Not built. A lease needs answers from a known quorum within a known time, and the votes must still meet somewhere |
| A tree | 2,046 | Not built. A lost rack silences the subtrees below it, so the tree needs a repair of its own |
| **Seven monitors** | 14,280 | Up to seven machines it is the old protocol, so its tests still apply |

The price is that four particular deaths at once end a job of any size, and that a link between two other members is not watched. For the second, up to three members that saw a failure
become hubs in the next incarnation. Such a cut therefore costs one restart more than before.

Blame counts a member's bad links, and a monitor has far more links than another member. Dividing by their number would drop ten sound members for one monitor's fault. So the plain count stays,
but a member that is cut off from most monitors comes last.

A monitor takes 4,000 beats a second, and each used to look at every member. The silent members are now kept, with the time at which the next could join them.

## Threads

Connections are tasks of tokio. A loop written on `mio` would have needed its own handshake, timers and pacing for `--link`. Datagrams would have needed fragments, since a vote lists shares.

| Threads of an idle job on 16 emulated machines | In all | The busiest warden | The head |
|---|---|---|---|
| Before | 918 | 76 | 35 |
| With monitors and tasks | 378 | 16 | 35 |

Then the listeners for `status` and for workers became tasks, and the head's pipes, and a warden starts its chores only with its first worker. With 16 threads of `hoard`, 16, 32 and 64 machines then had
381, 605 and 1,085 threads, which is 15 for each further machine, 7 of them its node's. The head had 4 at each size. One more went with the thread that waited for user signals.

## Counts in the simulator

`scale.rs` has eight threads pass a count round, while the job takes four checkpoints and loses the first of eight racks.

| Machines | 64 | 256 | 1,024 |
|---|---|---|---|
| Wardens' beats, for each machine | 304 | 349 | 342 |
| Their notes | 228 | 230 | 156 |
| Packets of a team's first barrier, for each node | 19 | 18 | 18 |
| Of a later one under `continue` | 6.2 | 5.1 | 5.0 |
| Of one on a mesh | 29 | 60 | 56 |

The barriers have one worker on each node, and include acknowledgements. The mesh is within a constant of *N* log *N*, but it grows in steps, and from 64 to 1,024 by 1.95 for each node where the logarithm grows by 1.67.
A fourth stage would bring that down, for one hop more. That was not tried.

## What is still quadratic

The packets are not, but some bytes are: every member is sent the incarnation and each manifest, which list every share. So a job now begins with at most 4,096 shares, and beyond 256 machines a lost one's threads spread over fewer than 16.
Without `restart`, a launcher over ssh still has three threads for each machine, beside its ssh.

## A voter that dies

Killing two machines a moment apart gave two restarts: the second had voted before it died, and was kept. The simulator showed the same race with a worse end. After a split, the first monitor to miss two such voters had
two bad links, and was dropped in their place. A monitor now proposes nothing while a chosen member has been quiet for between a half and one and a half timeouts.

## Open

- **An even split that works one way can drop the wrong machines.** One of 550 seeds of `--racks` cut the paths from six machines to the other six. Only the three monitors among the second six could say so, and they were left out, though
  three more were as deaf. All-to-all beats would have found no majority, and waited. It costs a restart, and the judge rightly reports it. Several monitors that miss the same members should count as a split.
- **256 emulated machines did not form** at the one try, on 32 cores that were already overloaded. The wardens formed and started their nodes. Those were so slow to meet that the launcher took it for blocked UDP, after its fixed 8 s.
