# Where the time goes in 0.5.0, and why large jobs go without checkpoints

## The main job at full size

`survey --threads 256 --shots 2048 --area 7000`, 63 GB, with default options, once, on 64 virtual machines of four cores and 16 GB, 3 ms apart. One machine lost power after 192 s.
The job had no checkpoint, and went back to its start. The table is of that second attempt, on 63 machines. Its digest was right. Times are seconds.

| Phase | Limit | Took | Half had finished | 90% | The last | Until the 90% |
|---|---|---|---|---|---|---|
| **Work that the failure undid** | about 20 | **200** | | | | |
| `main` fills the model | 96 | 93 | | | 93 | One machine works: 16% in user code, 41% in the kernel, 32% idle and 10% stolen. It sends 242 MB/s |
| Shots | 114 | 141 | 230 | 232 | 234 | Cores are 58% in user code, 21% in the kernel, 19% idle and 2% stolen. Threads wait at barriers for 34% of their time, as natively, stack for 7%, and wait for pages for 6% |
| `main` sums the image | 21 | 41 | | | 276 | One machine works: 16% in user code and 45% in the kernel |
| Without the failure; with it | 231; 251 | **276; 476** | | | | 1.2 and 1.9 times the limit |

The shots' limit is the sum of the machines' native speeds. The others are those of [2883](2883-where-the-time-goes-with-drafts.md). A failure's is the timeout, a load, and some seconds of work. Nothing was on disk.
An acquire that reached a node took 18 µs, and the slowest 1% 3.6 ms; a page 37 µs and 14 ms. Two of the last three teams had slow machines, and made 11 and 12 shots where the median made 32.

| On the same machines, once each | Sections a second | Limit | Slowest 1% |
|---|---|---|---|
| `bench records --layout spread --fill`, 256 nodes, `continue` | 182,000, with a loss of power | 204,000 by `wire_floor`, as 64 nodes | 141 ms |
| An ordinary program: uneven scattered updates over 64 GB | **7,600** | 65,000 by a model | 870 ms |
| One lock with 500 waiters, over a ring | **174** | 6,800 | 12.6 s |
| Nested locks over packed fields | **300** | 4,300 | |
| `bench hot`, `continue` | **361** | | 2.6 s |

So `survey` and `records`, which have been tuned, are near their limits. What is far off is a large job's checkpoints, and busy locks in ordinary programs. The rest of this entry is about the first.

## What the checkpoints did

Each job ran once, on 64 machines of 16 GB with links of 350 MB/s.

- **`survey`, 31 GB.** Its first attempt began at 50 s and was unfinished at 192 s, when a machine died. The draft moved 10 MB/s during the fill. `main`'s machine was empty from 138 s, yet kept sending 120 MB/s.
- **After going back,** checkpoint 1 took 15 s, and the job then waited 120 s. Checkpoint 2 took only 17 s, for 34 GB. The third was due 360 s later.
- **Another imaging program, of 63 GB,** drafted from 52 s to 165 s. In its pause of 26 s, `main`'s machine sent 8 GB and the others nothing.

## The causes

Each but the last was repeated by a small case. The match to the large runs is inferred from their traffic.

| Cause | The small case |
|---|---|
| **The deal goes stale.** Pages are dealt once. The node then spills them, and the draft fetches each back, 4 MB at a time, and sends it out again | fetches over 200 MB back, and its control 3 |
| **Sending happens in the pause.** What `main`'s machine has no room to copy crosses its link while the workers stand. A draft leaves out pages that `main` can still write, and has one round | pauses for 20 s, and its control for under 2 |
| **Time on the wire counts as cost.** The job waits 8 or 33 times an attempt's whole length, with no upper limit | has 70 s at risk, for pauses of 0.1 s |
| **An attempt cannot be interrupted,** but by the program's end | SIGKILL comes 30 s after SIGTERM, and `--resume` begins at the start. `drain` took 90 s, and stood still for 72 s of them |
| **Room is checked after the pause.** A full machine is made a holder, and the attempt is then refused | none; two pauses of 24 s were wasted so |

## The limit

Every byte must leave `main`'s machine once. That takes 89 s for 31 GB, and 106 s for the other model's 37 GB, which is less than their fills. So a whole checkpoint could exist about 95 s and 140 s after the start.
Once data is spread, each machine copies and sends its part in 3 s for 34 GB, or 5 s for 52 GB. That assumes the measured 400 MB/s for copying into fresh memory.

## The plan

None of it had been tried when this was written. The entries that follow say what has been built.

1. Make attempts interruptible, by SIGTERM, a drain or a crowded machine.
2. Bound the interval: charge the pause and the wardens' processor time, and begin each checkpoint early enough to be whole when the last is 60 s old.
3. Never fetch for a draft: skip pages that have left, and deal the rest again every few seconds.
4. Draft in rounds, closing cold writable pages at each cut, until the forecast pause is under 2 s.
5. Make the rounds end: spill unsaved pages first, and hold first touches to the link's pace if the backlog still grows.
6. Keep one budget for each machine, in which the program comes first.
7. Correct the documented size. Three times the data and twice its changes must fit the machines that survive.
