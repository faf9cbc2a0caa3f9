# A child's writes

**The problem.** After [2850](2850-what-a-child-has-closed.md), all that happened to a new file while a child had it open passed for the child's. Going back moved another program's line aside with it, and ended with 0.

| Option | Verdict |
|---|---|
| Leave the file in place, as a draft | The second run's `>` erases the line all the same, and `gzip` and `cp` find their name taken |
| Compare the length with the family's offsets, now and then | `as` and `ld` seek back, and it proves nothing of a machine that is lost |
| Have the watcher make the write, and so know the file after each | Before Linux 5.19 a signal can restart a call that has been made already |
| A tally, as for the program's writes | `copy_file_range`, `splice` and clones have bytes that nobody sees |
| **Report each write. Log when the file comes to rest, and before it is written again** | Built. The others were only reasoned through |

A write is over when its thread makes another reported call, sleeps in another, or has computed. From then on the file's length and time must stay. Between two writes with nothing else between, only the length is known: it may be no more than their offsets and counts explain.
A change that is not reported, as by `io_submit`, passes for another program's, so it can only stop a job.

Each rest that is logged costs two records, and `tee` comes to rest after every write. So 16 are logged at once, and then one in 40 ms. The others are checked by the watcher alone.

**Cost.** Every write of a child waits for its watcher, to a pipe too. Only `--rerun-children` pays that. In milliseconds, over three alternating runs at a load of 80 on 32 cores:

| | Before | After |
|---|---|---|
| Five runs of `cc -O3` | 545 to 583 | 573 to 626 |
| 10,000 writes of 4 KB to a new file | 42 to 61 | 172 to 203 |
| The same to a pipe | 23 to 30 | 161 to 201 |
| 40 MB through `tee` | 60 to 74 | 351 to 407 |

A test that freezes the wardens hung, since its shell now waited to print "Terminated".

**What is left** is a race with a call of the child's own, which no lock orders: a write that comes before the watcher has seen that call's end, and that leaves the length as the child's could, or whose machine is lost first. A file that the child has mapped counts as being written for as long as it is open, but may not grow without a call: an independent check found that it did.
