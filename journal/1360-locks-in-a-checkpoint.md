# Locks in a checkpoint

A descriptor with a lock put every checkpoint off. HDF5 takes a `flock` on each file that it opens, and so does netCDF-4. A time loop with its output open was therefore resumed at step 0.

**The rule.** A checkpoint has each descriptor's locks, as `/proc/self/fdinfo` lists them. A copy takes them after it has opened all its files, since closing any descriptor of a file drops the process's record locks, and before any worker goes on.

The lock is free between the failure and that moment, which it would not have been natively. So:

| Another program | The job |
|---|---|
| has the lock | waits for up to ten minutes, before any file is put back. The locks are in the undo log for that |
| has had it and changed the file, and the job has not written that since the checkpoint | stops. The log has the file's version, as for an input |
| takes it between the wardens' check and the worker's try | waits in the worker, which compares the file only once it has the lock |

The versions are taken as the workers' memory is read, since only then has every machine flushed its writes. A locked file is not hashed whole, as inputs are: an output would be read again after every change.

**Options that lost.** Setting `HDF5_USE_FILE_LOCKING=FALSE` mends one library, and takes away the guard against two jobs that write one file. Having a warden hold the lock while the job goes back closes no gap, since that opens when the worker dies.

**Two traps.** A mapping's descriptor is a duplicate of the program's. Opened again by itself, it would wait for the program's own `flock`, so it is duplicated again.
With `flock guard lockclock run`, every worker inherits the shell's lock. That is not waited for.

**What is left.** If both the job and another program have written the file since the checkpoint, going back undoes the other's bytes where they overlap, as it does without a lock.
A job cannot go back to a checkpoint within a short section on a shared file, once another has changed that file. It stops with the reason, where the checkpoint used to be put off.

**Cost.** One more round in a checkpoint that has a lock.
