# A checkpoint after what cannot be undone

**The problem.** A program ran `system("mkdir -p results")`, filled 300 MB, and lost a node 8 s later. The job ended with 70. A child cannot be undone, and the first checkpoint waits a second for each 6 MB, up to five minutes.

| Option | Verdict |
|---|---|
| Try a checkpoint as soon as the log has the record | The record comes before the child, so the attempt stops every worker and fails. Charged at 33 times its cost, a slow failure puts the next try off for seconds |
| Have the worker report its last child's end | It misses orphans, and a program that ignores `SIGCHLD` |
| Wait until the job has run 33 times the guessed cost | That is the old rule |
| **Ask the wardens every 100 ms whether a child runs, take the checkpoint when none does, and pay afterwards** | Built. The question stops no worker |

The first two were reasoned through, and not built.

**The budget.** After any attempt, the next early one waits 33 times as long as that took, and at least a second after a failure. A unit test finds 2.9% for a job that is always exposed. An early checkpoint does not count as the first: otherwise one of an empty job would bring the first large one forward to 5 s.

`--checkpoint-every` switches this off, since its user has chosen when to pay.

**Result.** The case goes back to checkpoint 1, and ends with the native answer.
