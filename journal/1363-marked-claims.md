# Marked claims

[960](960-claims.md) left one gap. A machine is lost after its claim has been logged, and nobody knows whether it made the call. If another job then makes the same claim, going back removed that.

**The rule.** A file that is made with `O_EXCL`, or a directory, is made with the sticky bit. The worker takes the bit off once the log says that it has won, and before the call returns. So if the log has no outcome, a thing without the bit is another's, and its record is withdrawn.

The mode is all that the kernel sets in the same step as it makes the name. A time or an extended attribute needs a second call, and a loss between the two would have a job with no rival take its own claim for another's.
The bit is used only on file systems that are known to keep it. Only local ones were tried. A worker that finds it dropped stops using it.

**Cost.** A second round of the wardens for each such call on a new name.

**What stays: claims by `unlink` or `rename`.** Take two histories. In one the worker removes the task and its machine is lost. In the other it is lost just before, and a rival removes the task. The living machines have the same log and the same files in both.
The task must be put back in the first and not in the second, so no rule for going back is right in both. A stop would strike the first too, which is any job that loses a machine while it removes files.
Only a different call could leave evidence: a rename to a private name in the task's folder, which a rival that scans that folder would take for a task.

**A second reading** found that this holds only for a bare `unlink`. A `rename` to the claimant's own name leaves evidence, and the private name could lie in any writable folder of the same mount.
