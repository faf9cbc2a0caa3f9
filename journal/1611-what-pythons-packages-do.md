# What Python's packages do

tqdm and `ThreadPool` stopped a job, and `import h5py` kept it from going back. Three things lay behind that.

**Unlinked semaphores.** Every lock of `multiprocessing` is a `sem_open` that `sem_unlink` follows at once. It existed in one process, so another thread's use stopped the job, and its mapping put off every checkpoint.

| Option | Verdict |
|---|---|
| Carry each call to the owner's process | The mapping and the blocked RPC would still put checkpoints off |
| Put off the `sem_open` until the next call shows whether it is unlinked | Two programs that race for a name by `O_EXCL` would both win |
| Replace it at `sem_unlink`, if no call has come between | It needs a hook in every way by which a thread can tell another |
| Replace it at `sem_unlink`, if the kernel grants a lease on its file | **Built.** That proves that nobody else has it, however long it had its name |

Making the name cannot be undone, and still holds a C program's job until its next checkpoint. Python's names are random and it draws again when one is taken, so those are not logged.

**A pipe.** `ThreadPool` wakes its manager through one. A checkpoint now keeps a pipe that is empty, and both of whose ends one process has and closes on `exec`. The manager's `poll` was already made in rounds, between which it can pause.

**Children.** `import h5py` runs `uname -p`, and Devito `file -b` and `gcc --version`. A `fork` was logged as irreversible before anything was known of it. Now the child, whose calls are trapped until its `exec`, has its parent log that
before its first call with an effect. An `exec` has none if the file is missing, or if it is on a short list of programs that only answer questions and prints to no file. Tracing the child would need no list, but `ptrace` and seccomp both break setuid programs.
`system`, `popen` and `posix_spawn` are logged as before.

**Not done.** A rank's unlinked semaphore still puts checkpoints off: its forked children may share it.
