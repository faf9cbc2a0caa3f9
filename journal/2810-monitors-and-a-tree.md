# 2810. Five monitors and a tree, and still a vote for every member

A warden had four threads and four connections for each other machine, and beat to all of them. 32 machines took 4,867 threads, and 256 would have taken 268,000.

## Who decides

| Option | Verdict |
|---|---|
| The nodes' membership: five or seven voters, replaced one by one | Not built. It was the plan, and would have deleted 1,100 lines. But its quorum is the voters', so three or four deaths at once end a job that outlives any minority today. It also cannot form without a host, has no witness, and gives up after 30 s of outage |
| Every member votes, and five **monitors** gather | Chosen. Only the steady state was all-to-all, and only leases needed that. Raft among all members is linear at its leader, and runs once for each restart |

A monitor has a lease from a majority, and sublets it. So "every monitor has lost its majority, or has stopped and not heard this member" proves what "silent at a majority" did. Nothing but speed depends on which monitors live.
With up to five members all are monitors, and the rules are the old ones. The price is that `agreement`, `election` and `lapses` stay beside `membership`.

## What the simulator found

| First version | What went wrong | Now |
|---|---|---|
| Only monitors and stand-ins stand for election | A leader that died left the followers with the longest logs, and Raft elects no other | Any member stands in its turn, but not during an outage |
| A broken connection is followed by a restart at once | A cut that breaks each new one used up ten restarts within a timeout, before either end was silent | From the fourth in a row, the successor waits for a timeout and a half |
| A beat that has been overtaken is dropped | It was the only one that carried the incarnation, and the notes behind it were lost | The incarnation counts in any beat |
| A member is given up once it is silent at every monitor | Two members, each heard by another monitor alone, left none with all the votes (found by reading) | A monitor's vote says how old it is. After a timeout its grants are void |
| Blame goes by the number of bad links | A monitor has 200 times as many links (found by reading) | First by whether most of a machine's links are bad |

The library adds Raft's voters one by one, in time that grows with their square. One joint change does it in linear time.

## The undo log

To send records only to a few holders would end the traffic that grows with the job. But members read each other's records while the job runs, in a dozen places: renamed files, rivals for an offset, what to show of the past, what to sync.
So every member still gets every record, along the tree, and only the *wait* is for 17. That is for a list of kinds that nothing reads before an order. With `--data` all wait, since a disk does not say whether its log is whole.

## Counts

Simulated: a start, checkpoints, the loss of a rack of 16, and the end, in 11 s. The most that any one warden sent:

| Machines | 64 | 256 | 1,024 |
|---|---|---|---|
| Beats a second, before (4 for each peer) | 252 | 1,020 | 4,092 |
| Beats a second, a member that is no monitor | 24 | 24 | 23 |
| Beats a second, a monitor | 339 | 898 | 3,622 |
| Machines to which it sent notes, before | 63 | 255 | 1,023 |
| The same, now | 28 | 40 | 43 |
| MB from the busiest | 5.6 | 19 | 210 |

The last row still grows with the square: the incarnation goes from Raft's leader to each member, and has an entry for each share.
