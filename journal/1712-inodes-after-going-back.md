# Inodes after going back

**The problem.** [853](853-numbers-that-cannot-be-kept.md) took libgfortran for the only library that remembers an open file's inode. HDF5 does too, in a list that all threads share. After going back a name led to another open file.

| Option | Verdict |
|---|---|
| Rebind `stat` in HDF5 too | netCDF, SQLite and every wheel's own copy would follow, each found by a wrong answer |
| Renumber in the trap, by each process's own open files | A thread that opens the file again by name would see other numbers than its owner |
| Let `main` gather all workers' lists by RPC | No record's lock can be taken while workers are brought back, and every worker would hire a deputy there |
| Renumber in the trap, by the lists of all workers, which go through the log | **Built.** Each worker offers its list before it waits for the others, as `main` does its id. A new thread asks its warden |

The numbers are exchanged and not replaced, so no two files come to have the same. Machines number their mounts for themselves, so each worker finds the device by the file's name.

**Cost.** Under `restart`, one message to the warden as a thread starts, and every `fstat` is made in the trap. An exchange lasts until the next restart, also once its file is closed.

**Not done.** Directories, removed files and the inodes in a listing keep their real numbers. A file that was closed at the checkpoint may have new ones.
