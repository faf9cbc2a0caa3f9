# Who has taken a name away?

[1363](1363-marked-claims.md) showed that after a bare `unlink` nothing says whose it was. So the call is changed.

**The rule.** A rename of an older name is logged with its destination, and its success is logged too. If that is lacking, and the thing has neither name, a rival has taken it. An `unlink` is a rename into a *bin*, and the file leaves that only once the log has the outcome.
Going back removes the bins, so a lost machine that wakes within such an `unlink` removes nothing.

| Option | Why it lost |
|---|---|
| A private name in the task's folder | A rival that scans the folder would take it for a task |
| A private name beside the stashes | A file would be readable there, outside its closed folder |
| One more round before the call | It only moves the doubt to that round |
| Stop if in doubt | It strikes every job that loses a machine while it removes files |

These were reasoned through, and not built.

**Cost.** A second round of the wardens for the first `unlink` or `rename` of an older name in an interval. A watcher of the folder sees a move where it saw a removal.

**What is left.** `rmdir` has no bin, since a rename would take a folder that is not empty. Nor has a file that the caller has open or mapped, which a checkpoint knows by its last name.
If another program takes a renamed file on within that one round, and the job fails then, the job finds it taken.
