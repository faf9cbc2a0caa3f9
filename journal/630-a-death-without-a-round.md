# A rank's death needs no round

## The problem

When a machine lost power at the peak, the job [stalled twice](462-the-peak.md#a-machine-loses-power), for a second each time, and then ran slowly for two more. The second stall was the round that came before any death was announced.
It wrote back all 20,000 locks, so every node gave up every page, and fetched each again. Nobody had asked to see those bytes without their locks.

## Who needs that round

The contract has a death settle which writes were saved, and recovery has done that before the round begins. It has them seen without their locks only after a barrier. Besides, a thread that joins a dead one will expect to read what that had saved.

| Considered | |
|---|---|
| Write back only the locks that the dead had used | Within a minute, one machine has used them all |
| Only those that still have the dead's bytes | A barrier must also show what the dead had heard of. And a page would go back to before the dead's write, where another had overwritten that |
| Have a node give up a page that only one section wanted | Two more packets in every section, to spare a rare round |
| Run the round when a worker first asks who is alive | Every program that handles deaths would still stall |
| Have a worker that has been told of a death ask for a round at its next barrier | Built, and wrong. A barrier of all the living shows what the dead had saved, even if none of them has asked. An old story caught it |
| Log the death at once, and let no barrier pass until a round has | **Chosen**, for ranks. It is one flag at the coordinator |

A death already closes every seat, so each team comes to the coordinator. But a round that is under way may have begun before the dead's last save, and its answers would seat a team after that closing. So a death that finds a round running waits for the next, as before.

Threads are as they were. `main` nearly always waits in a join, so their round would come at once anyway. So are ranks that exit with status 0, which is a publication.

A rank that finds `lockclock_alive` false now sees the dead's saved writes by taking their locks, or after a barrier. Before, it saw them anyway, which no document promised.

## What it gains

16 machines as 128 nodes, 2,048 workers, and 36,000 arrivals a second at 6,000 spread locks, under `continue`. Single runs of `quick` builds in one rental, in which one machine lost power.
Each time just its 128 workers died, and the audit found every saved section. The second build also has [notices that leave together](631-notices-that-leave-together.md), but no round runs in its window, so that counts only in the last column.

| | Thousands of sections a second, by 100 ms, from the end of the first stall | 95% of the backlog is gone after, s | Longest section, s | Pages fetched | Packets sent again, also to the dead |
|---|---|---|---|---|---|
| before | 9, 45, **12, 17**, 33, 40, 42, 40, 47, 49 | 5.1 | 2.6 | 1,029,000 | 128,000 |
| after | 6, 37, 69, 64, 70, 65, 65, 61, 56, 51 | 2.6 | 1.7 | 767,000 | 33,000 |

So the round was the second stall. What is left is the failure timeout, and 0.2 s more. On 64 nodes, in another rental and with a first form of this change, the dip was only 0.2 s long, and went too.
It had not been run on 256 nodes at the time of writing. A program that meets at a barrier after the death pays for the round then.
