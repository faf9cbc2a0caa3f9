# Inputs, where they are read again

[930](930-inputs-by-name-and-by-listing.md) asks that what the job reads again be known to be the same. Five shortcuts had been left in that.

| Passed | Now |
|---|---|
| a file with its old length and time | only if its inode and `ctime` are as they were too. Otherwise it is compared |
| a lost machine's file, if another's copy was older or missing | it is compared on the machine that is to run its reader, and only there. So is a living machine's, if its reader moves |
| a file that was open with `O_RDWR` at the checkpoint | the warden records it, unless it is open for appending or the job has written it lately |
| a link that led to an output or a folder, or was read by `readlink` | it must say the same, or lead to the same |
| a missing input, if any child had run | only if one has run since the reading, or had made it |

**What must not stop.** Python's `__pycache__` differs from machine to machine, and so may `.cache`. Programs make those again, so another machine's are not compared. Nor is a file that a child has put on a local disk since the checkpoint, since the child runs again.
A link on a lost machine's own disk counts only if the one that has its name here is newer than its use, since each machine may have its own `/scratch`.

**Why the warden compares what is open for update.** A worker could sample it, as it does what it can only read. But several machines may write one file, and a sample that is taken before all have flushed would differ from what going back restores.
The warden knows which files the job has written, and leaves those out.

**What is left.** A thread that was made after the checkpoint is taken to go where its number deals it, which an OpenMP team's need not. An input that another program removes still passes if a child has run since it was read: nothing says who removed it.

**Cost.** `chdir`, opening a folder, opening a file only to write it, and a `readlink` that finds a link each ask the warden. A checkpoint takes one more round while an input is open for update. A copy that has kept its time is hashed on going back.
The records of the undo log have changed, so `--resume` needs the same build, as it always has.
