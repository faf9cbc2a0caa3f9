# A crowded machine

## The problem

A node counted cores as if its job were alone, and spun on them. Eight heavy tests on eight cores took 126 to 147 s in all, and 80 to 88 s with spinning forced off. Alone, they took 28% longer without it. So the choice must follow the load.

## Options

| Sign of a crowd | Verdict |
|---|---|
| The node's own wait for a core, from `schedstat` | Not enough. Workers that take turns by yielding make their node wait by design, and a virtual machine piles woken tasks on busy cores while others idle. A job that slept for that reason would stay asleep |
| The runnable tasks, from `/proc/loadavg` | Not enough. In a container they include other cores' tasks |
| Both: the node waits for over a fifth of what it runs, and more tasks can run than the cores and the job account for | Taken. Two such looks in a row begin it, and ten others end it, 50 ms apart |

## What it gains

Six jobs of `records` at once on 32 cores, each of 4 nodes and 8 workers under `auto`, in five alternate runs. The new build also had thin LTO, which [costs a tenth](2701-one-queue-of-tests.md#thin-lto).

| Sections a second | Before | After |
|---|---|---|
| All six together | 73,300 to 76,700 | 76,400 to 86,000 |
| The slowest job | 7,400 to 9,000 | 5,500 to 6,600 |

So the machine does about a tenth more, but less fairly: once half the jobs sleep, the others have cores again and go on spinning. A job that is kept waiting gives way first. We have not tried to even that out.
