# The roll call, and fewer handshakes

## The problem

On entering an epoch every node told every other so, and then that it had reported: 179,000 packets on 256 nodes. Starting took 361,000, nearly all of them
[handshakes ahead of need](25-sealing.md). [Suspension](1541-suspension.md) needs epochs that are cheap enough for a false alarm.

## Epochs

A home needs to know two things: that every member is in the epoch, and that it has every report which was sent to it.

| Option | |
|---|---|
| Relay the reports over a tree | not built: a report would no longer be in order with its sender's other messages |
| Answer the coordinator once the links have acknowledged the reports | not built: a round trip more, and a lazy acknowledgement takes 200 ms |
| Name the addressees to the coordinator, which tells each how many reports to expect | built: one hop more than before |

`Entered` now goes only ahead of a node's first message to each peer. These are the packets of an idle job in the simulator, less heartbeats
(`cargo test -p lockclock-sim --profile sim --test scripted epochs -- --include-ignored --nocapture`).

| Nodes | To start, without handshakes | To get over a death, with its repair |
|---|---|---|
| 64 | 971 | 2,847 |
| 256 | 3,851 | 12,063 |
| 1,024 | 15,371 | 49,045 |

Under load, add a packet for each home that a node has something for. A node also ends its report to each peer that it has sent a timeless message since the last settled epoch,
because the old exchange flushed those. With that rule taken out, 1,600 seeds of faults and halos still passed, so it is caution, and has no planted bug.

## Handshakes

A node greets 32 others ahead of need, and four more for each token that it gets. So a job of up to 65 nodes behaves as before. These are the datagrams of an empty threads program
on real processes, one run each. The first column is from before the other changes of this release too.

| Nodes | All pairs | Now |
|---|---|---|
| 64 | 18,943 | 15,379 |
| 128 | 69,395 | 36,764 |

Not measured: what the first round of a hot lock on 256 nodes loses by this.

## Still all to all

- The farewell at a job's end, though it now reaches only peers with a session. The commit "Bid farewell only to voters and correspondents" mends that, and the next reverts it. It only needs the simulator's restarts run again.
- With `--data`, every node greets every node that has rejoined, in each epoch.
- A process that waits for the job to form asks another node every tick, so a slow start costs handshakes.
