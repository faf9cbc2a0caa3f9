# Numbers that cannot be kept

A process that is brought back has a new id, and a file that comes back as a copy has a new inode.

**Inodes.** Keeping a removed file under a hidden name would keep its inode. But it would also keep its space, its link count and its directory from being removed, so it was rejected.
The two users of the number are served instead: mappings are tied to the copy, and libgfortran is shown the old number. A program that remembers one itself still sees the difference.

**The process id** stays a known bug. `getpid` must go on giving the old id, since the program has it in its memory and in the names of its files. For another program's `kill` to work, a process with that id must exist where `main` now runs.

- Asking the kernel for an id takes `CAP_CHECKPOINT_RESTORE`, and on another machine it may be a stranger's.
- In a process namespace of the job's own any id can be had, but an operator outside it could use none, even before a failure. Many clusters also forbid user namespaces.
- A stand-in that has the id from the start and passes signals on dies with `main`'s machine. And `/proc/PID` would describe the stand-in in every job, to mend those few that have failed.

These were reasoned through, and not built. `lockclock status` gives the ids that workers have now.
