# What a short job lost at its end

**Problem.** On 16 real machines about half of the short jobs lost 2 s at their end, and a checkpoint of 340 MB paused one for 3 s ([3043](3043-sixteen-machines-again.md)). We took that for one cause. There were three.

| Cause | How it was found | Change |
|---|---|---|
| **The first checkpoint listed each worker's mappings once for every file that it hashed.** A worker that writes interleaved pages has about two mappings for each | Saving took as long at 100 µs as at 10 ms. A profile had 16 s of processor time in reading and parsing `maps` | It asks `map_files` about the one mapping, and parses no line of shared memory |
| **That checkpoint was thought cheap, and came at 5 s.** The guess counted master copies, 21 MB a machine, but each machine also publishes every page that it is writing | The log | The guess counts those pages too |
| **Some wardens waited 2 s for a last beat that nobody sends.** A warden that had taken another for a monitor while the job formed, or opened a connection to it, counted as heard for 5 s | Never with `--nodes`, whose head ends the wardens. With 16 commands on loopback, in ten runs of ten, and never on the first machine. Never with four, which are all monitors | A warden waits only for those that will beat to it again |

The first try at the third waited for the warden's audience. That changed little, since those who asked while the job formed are in the audience for 5 s too.

## Figures

`220ae8cf` against `9522bfb4`, quick builds in turn on 32 cores, three runs each. `migrate` has 64 threads on `--nodes 16 --link 2ms,200M`. Every digest agreed. One run of each commit, and a second of the earlier, had its processors taken by other tenants.

| | Shows | Before, s | After, s |
|---|---|---|---|
| Pause of the first checkpoint, with `--checkpoint-every 3s --stack 0` | the first change alone | 2.37, 2.85, 3.10 | 1.04, 0.50, 0.50 |
| `--frequencies 1024 --stack 0 --progress 0 --work 1500`, launch to exit | the first two | 8.4, 11.2, 7.9 | 6.5, 6.3, 6.6, with no checkpoint |
| The same with `--stack 2`, and its counter | nothing, while it ends within 5 s | 4.8, 23.7, 5.5 | 4.8, 4.9, 4.7 |
| 16 commands on loopback, a region of 0.4 s, until the last exits | the third alone | 2.64, 2.71, 2.70 | 1.01, 0.75, 0.65 |

The run of 23.7 s outlasted 5 s, and its checkpoint explains only 3.7. The rest is probably the cliff of posted counts: without the counter, three checkpoints left that job no slower.

**Left.** Most of the remaining pause is the publication of interleaved pages. A job like this now has its first checkpoint after about 15 s, so a failure before that costs it more. No real machine has run these changes.
