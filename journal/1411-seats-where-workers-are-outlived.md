# Seats where workers are outlived

`survey` under `continue` was several times slower than on 0.3.0. All figures are of `survey --threads 16 --shots 4 --steps 300`, with `--nodes 4 --workers-per-node 4 --link 2ms,200M`.
They are single runs of the `quick` profile at a load of 30 to 110 on 32 cores, so only the counts mean anything.

| | MB sent | MB published | Arrivals at the registry | Rounds, summed over nodes | Median unlock |
|---|---|---|---|---|---|
| 0.3.0 | 473 | 228 | 48 | 68 | one round trip |
| Before | 2,449 | 1,002 | 9,648 | 1,024 | three |
| With deposits | 597 | 273 | 252 | 264 | three |

There were two causes.

1. Since [711](711-every-barrier-shows-every-save.md), a member that had written did not use its seat. So each step sent every thread's partial image, which is not marked as scratch, to two machines.
2. A mutex now passes on its holder's unlocked writes under `continue` too. Each section clears 320 bytes of that image, and its release waits two round trips for them before it goes to the witness.
   The report counts 6,454 sequential round trips for each thread's 2,048 sections.

## The first

Published bytes must be on two machines before anything that follows from them leaves their node.

| Considered | |
|---|---|
| Seats only while a team writes nothing but scratch | Helps the forward phase, and saves no bytes |
| Let a node own what it keeps rewriting, as it once did ([291](291-marked-scratch.md)) | A program that has marked nothing could then be stopped by a lost page |
| Defer, and publish before output, as 0.3.0 nearly did | Not enough. A publication is many messages, so a death amid them leaves a counter of step 5 beside data of step 1 |
| Stop the job if a machine dies amid such a publication | That strikes in every shot |
| Defer, and send the publication whole to one witness first | **Chosen** (`node/agent/deposits.rs`) |

Only threads defer, since a rank's system calls are not seen. It costs a third copy of each deferred publication, in the witness's memory until the homes have it, and the node sends nothing else meanwhile.
Neither has a limit but what the team has written. `main`'s node needs no deposit.

The oracle used to demand that a barrier within a node be durable at once. For a worker that has promised to publish before it tells anything, it now demands that from the worker's next acquire or publication.
That a publication is not torn is checked by a story alone, which cuts each link in turn. Seeds make few deposits: 80 in 3,000 with `--teams`, and 124 in 600 with `--halos`.

## The second, which is not mended

Those bytes could go to the witness as a deposit, on the same link just ahead of the release. The unlock would then take one round trip again.
The token and the release's submission to the lock's home would have to wait at the gate until the pages' homes had answered, and so would recovery in a new epoch.
