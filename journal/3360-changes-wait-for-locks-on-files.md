# A change of machines waits for locks on files

A drain ends every worker, so the program's locks are free for about 0.3 s. A waiting `flock` got in each time, and tore a record or ended the job.

| Option | Why not, or why |
|---|---|
| Wait while any lock is held | HDF5 holds one for as long as its file is open, so such a job could never be drained |
| Have the warden keep the descriptor | It cannot carry a record lock, which belongs to a process, nor any lock to another machine. Not built |
| Wait only for a waiter in `/proc/locks` | That misses other machines' waiters, and programs that poll |
| **Wait for what may be contended, and a few times for the rest** | Chosen |

A lock counts as contended if `/proc/locks` lists another program as waiting, or if its file is on a shared file system and the program took it by a call that waits. HDF5 only tries.
The warden logs that beside the lock, and the initiator decides from the whole checkpoint, while the workers stand still. So no lock can be taken between the look and the end.
Any other lock puts the change off four times, which lets most short sections end.

What is left:

- A rival that polls, or comes within the gap, can get a lock that outlasts the four tries. The job then stops with 70 if the locked file has changed.
- A job that always holds a waited-for lock on a shared file system cannot be drained, and says so. SIGTERM to the machine forces it after 20 s.
- A lock that was carried through a failure counts as only tried.
- For a record that is torn in a file which a *separate* lock file guards, see [3480](3480-what-a-lock-file-guards.md).

After a loss, a locked file that is open for appending must have its old length, but only if the program's descriptor stood at its end. Otherwise the section has written nothing yet, and others' records may come first.
The simulator has no locks on files, so the rule is tested only on real processes.
