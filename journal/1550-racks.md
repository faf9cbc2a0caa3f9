# Racks, and few fatal pairs

Copies went to the next hosts in the list, and the voters were the first five. So a rack took both copies of something, or the majority. And a machine dealt its shares to 16 others and held those of 16 more,
so among 32 machines any two deaths were fatal.

## Where copies go

The machines stand in a ring, rack by rack, and copies go to the far side. That is another rack as long as none has half of the machines, and it is the best guess when no racks are named. The relation is
symmetric, which halves the fatal pairs at no cost.

| Partners for checkpoints, among 32 | Fatal pairs | What the busiest machine sends after one loss, in shares of a machine's part |
|---|---|---|
| The next 16 | 100% | 1/8 |
| **3** | 10% | 2/3 |
| 1 | 3% | 2 |

The last column is reckoned and not measured. A lost machine's threads still spread over 16 others, whose shares must now be sent there first. Chains have up to eight partners, since a backup takes over its primary's load.

## The question for real machines

Does `survey` at its full size, 62 GB on 32 machines, give its digest after losing the rack that has `main`? And how long do the copies take, now that each machine has three partners and not 32?
One computer has neither the memory nor the separate links to answer that.

**The first question is still open.** These are single runs of a `quick` build on 32 virtual machines of four cores, with `--racks 4`. The first eight lost power together.

| | `--area 7000 --shots 2048` | `--area 2000 --shots 512 --steps 600` |
|---|---|---|
| The checkpoint that it went back to | 26.0 GB, while `main` was filling the model | 3.4 GB |
| Finding the loss | 5 s | 6 s |
| Copying shares | 8.5 s | 2.9 s |
| Loading them | 8.2 s | 2.2 s |
| Sending a checkpoint's copies | 15 GB in 8.4 s, and 11 GB in 4.1 s | 3.4 GB in about 13 s |

Both went on after one restart, on 24 machines. Neither digest was seen before the machines had to be given back. The first was stopped, since filling was under half as fast as in [entry 442](442-the-full-size.md), and two checkpoints
in the middle of it paused the job for 49 and 41 s. The second was still running 90 s after its restart. Whether those machines were slow or the build was is not known, and nor is what three partners add to the sending.
