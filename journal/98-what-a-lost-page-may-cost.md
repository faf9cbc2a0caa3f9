# What a lost page may cost

A page that a node owns is on that machine alone. Can a saved write be lost with it?

## In a job that outlives its workers

I found no way. A node's release first sends its own pages home, and waits. Another node cannot claim the page while any node
has it open in a section, has a lock's bytes on it or lacks some, since the home asks each user. Once those bytes are written
back, the home knows that the page holds a saved write. The oracle excuses a lost page only if no write to it was ever saved, so
it would notice.

Real processes had no such traffic in `lockclock chaos`: every page of its workload held saved writes, so none was ever owned.
The difficulty is that touching a lost page rightly stops the job, and a stopped job proves little. So the new pages are read
only where the model says that they are safe. A *plot* is rewritten until its node owns it, and then gets one saved word, after
which anyone may read all of it. In a run of four faults, 298 pages were claimed and 263 surrendered.

A crew first took four steps in each round. That puts five barriers between two rewrites of a plot, one too many for it to be
claimed, so it takes three.

Seeds 26,917 and 37,264 each found a page that was lost after only two steps. Two workers of one node had each published it twice, and its home
counted four rewrites. The home now counts each worker's barriers apart, and `tenure.rs` has the story.

## In other jobs

There a page is claimed at its first unlocked write, and its home knows nothing of a saved write that has not been written back.
So one node can own a page on which another has saved a word. Usually that costs nothing, since the owner's death kills workers
and so ends the job. But if all its workers have ended, the job goes on, and stops when the page is touched. The saved word has
its two copies and cannot be read. Old data is never shown.

| Option | Cost |
|---|---|
| tell a page's home before each release on it | a round trip more in sections |
| send a worker's pages home when it ends | every array is sent once more, though nobody may read it |
| serve the page without its owner's bytes | old data, which is never allowed |
| stop, and say so in the limits (kept) | a job ends that would have ended had the machine died a little earlier |

These costs are reasoned, not measured. `loans.rs` has the story.
