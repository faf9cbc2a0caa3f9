# A lost machine's locks

A lock on a file ends with its process, but a machine that is frozen or cut off has not ended its processes. The job went back, and the program's `flock(LOCK_NB)` was refused by its own old self.

**The rule.** Each try for a lock is in the undo log before it is made. The warden strikes a lock off when `/proc` no longer lists it, which it looks for every 100 ms. Before going back, the job waits for those that are left.

| The lock was taken | It is waited for while |
|---|---|
| on disks that a member has | that very process has it |
| elsewhere | the first member cannot have a lock that conflicts with it, on the same inode and bytes |

A file that the job has made since the checkpoint is not waited for, since going back removes it. Nor is one that has lost its name since it was locked.

The second row can mistake a rival that has just taken over for the lost machine. That costs a wait, and the job stops only after ten minutes. A file server keeps a dead client's locks for longer than the job takes to notice its death, so the job is usually first in line.

**Options that lost.** To log each unlock and `close` would have cost SQLite several rounds for each transaction. To wait for every file that has been locked since the checkpoint would have held up jobs that share a list of work.
To log a lock only once it has been had would miss a machine that freezes in that round. That is done only for one that has been refused before, or else a program that polls a producer's lock would be taken for its holder.

**What is left.** A call that waits for its lock is not logged: it waits for the lost machine by itself, but a try by another part of the program does not.
A shared lock on other disks counts only if the job has also tried for an exclusive one since the checkpoint, since HDF5 takes one on every input, and other jobs may keep theirs for hours.

**Cost.** Each try asks the warden. One that is new, or has been struck off, takes a round of all machines, and a first refusal takes two. The undo log has two more kinds of record.
