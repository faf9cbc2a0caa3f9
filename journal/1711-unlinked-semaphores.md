# Unlinked semaphores

**The problem.** Every lock of Python's `multiprocessing`, and so tqdm's, is a `sem_open` that `sem_unlink` follows at once. It existed in one process, so another thread's use stopped the job, and its mapping put off every checkpoint.

| Option | Verdict |
|---|---|
| Carry each call to the owner's process | The mapping and the blocked RPC would still put checkpoints off |
| Put off the `sem_open` until the next call shows whether it is unlinked | Two programs that race for a name by `O_EXCL` would both win |
| Replace it at `sem_unlink`, if no call has come between | It needs a hook in every way by which a thread can tell another |
| Replace it at `sem_unlink`, if the kernel grants a lease on its file | **Built.** That proves that nobody else has it, however long it had its name |

**Going back over the `sem_open`.** Making the name cannot be undone, and still holds a C program's job until its next checkpoint. To withdraw that record at the `sem_unlink` would be a guess: the lease does not prove that nobody
has used the semaphore earlier. `multiprocessing` draws its names at random, and draws again when one is taken, so those are not logged.

**Not done.** A rank's unlinked semaphore still puts checkpoints off, since its forked children may share it. So does the pipe of a `ThreadPool`.
