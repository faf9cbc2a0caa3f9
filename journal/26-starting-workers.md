# Starting workers without forking the node

**Problem.** A worker must inherit three descriptors, die with its node, run at a lower priority and, for threads,
have no address randomisation. The standard library can do that only in a `pre_exec` hook, which forces a `fork`. A
threads program creates workers at any time, when its node may store gigabytes.

**Both were built.** The `fork` is in 0fb1de0, and 80b5a2d replaces it by `clone(CLONE_VM | CLONE_VFORK)`. Starting
`/bin/true` from a process of each size, and then writing once to each of its pages; medians of 5 on a loaded machine:

| Resident | `fork` | the writes after it | `vfork` | the writes after it |
|---|---|---|---|---|
| 16 MB | 1.2 ms | 2.4 ms | 0.20 ms | 0.1 ms |
| 1 GB | 63 ms | 200 ms | 0.30 ms | 8.6 ms |
| 4 GB | 153 ms | 699 ms | 0.28 ms | 25 ms |

The second cost is the worse one, and a helper thread would not have hidden it: after a `fork`, every page of the
node faults once. A few threads created together would outlast a 1 s failure timeout.

`posix_spawn` of a small trampoline would have needed no `unsafe`, but costs a second `exec` for each worker and cannot
report why the real one failed. It was not built.

The `vfork` runs on a thread of its own all the same, since `exec` can wait on a network file system. That thread lives
as long as the node, because the parent-death signal follows the thread and not the process. The same call returns a
pidfd, so the loop hears of a death at once.
