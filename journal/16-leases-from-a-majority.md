# Leases come from a majority of the voters, not from their leader

## The problem

With a 1 s timeout, a dead machine's locks must be served again within 1.5 s, even if that machine led Raft. And a pause
of 0.99 s, or a machine with far more workers than cores, must evict nobody.

## The options

- **The leader grants leases.** A fifth of the heartbeats. But a new leader must outwait its predecessor's leases after
  the election, so the election and the lease must share one second. Both get short, and under load each needless
  election then stalls every node. Rejected on that arithmetic, and not built.
- **Every voter grants, and a majority counts.** Ten small datagrams for each node and heartbeat. Elections stall
  nobody, and a new leader finds the voters' waiting already done. Built.

A voter's promise cannot be both final and its own: if it alone gave up on a node for good, such votes would add up over
time. So the decision is a decree (`Condemn`), and the voters' reports only say when it may take effect (`Drop`).

## Measured

Real processes on one 32-core machine that other work kept fully busy, with `--on-failure continue`.

| Run | Result |
|---|---|
| `benchmarks/failover.py --kills 13 records --nodes 16 --workers 32 --seconds 40`, at f0cf2df; each kill hits the leader | dropped after 1.09 to 1.27 s, repaired after 1.19 to 1.45 s; longest acquire 1.31 s; every answer right |
| `--together 2` of 8 machines | with two copies the job stops and names the loss; with three it goes on, longest acquire 1.27 s |
| `tests/programs/outage.c node`, 8 nodes, 32 ranks, three runs at 6cbf124 | the dead machine's locks wait 1.10 to 1.18 s; all others at most 28 ms, against 30 ms in a run with no failure |
| `outage.c worker`, three runs | the dead worker's lock waits at most 11, 8 and 16 ms |
| 256 nodes on that one machine, 512 workers, three kills at 6cbf124 | `status` showed the drop after 1.37 to 1.63 s and the repair after 2.4 to 2.6 s; longest unlock 1.39 s |

## What failed

The simulator found three faults in the first 70,000 seeds. None broke a lease. Each is now a story in
`view/tests/stories.rs`.

- **A removed voter led for ever.** The leader died while a living voter's removal was in the log; that voter won the
  election, applied its own removal, and raft-rs let it lead on. Nobody took the chair, so the dead leader was never
  dropped. It now steps down (9348606).
- **An innocent machine was dropped after a voter's long pause.** The voter counts silence in its own ticks, so on waking
  it believed that it had been steady, and took the complaints about itself, waiting in its socket, for a cut. A voter
  without a lease now trusts no complaint for a timeout (9348606).
- **A founder that never heard of the founding** joined later as a newcomer, alone of its machine (6cbf124).

Also, when one node of a machine was killed, its living neighbours' leases had to run out, which took a second timeout.
They now resign (1573bfa).
