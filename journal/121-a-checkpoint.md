# What a checkpoint is

**The problem.** Workers may be computing, in a section, or blocked in any call, and the shared pages lie in images, in
diffs on their way, and at locks' homes. A checkpoint must be one consistent moment of all that, without root.

## Libraries

None was run; this is from what their documents say.

| | Why not |
|---|---|
| CRIU | needs `CAP_CHECKPOINT_RESTORE` or root, and does not save a process with a `userfaultfd` |
| DMTCP | needs no privilege, but is a second preloaded runtime, with its own coordinator, its own signal and wrappers of the same functions. It saves whole processes, so each would save the node's image |
| BLCR | a kernel module, no longer kept up |
| SCR, VeloC, FTI | the program names what is to be saved |

What is hard for those tools is easy here. All workers already have one layout, so the vDSO does not move; the runtime knows
every thread; and it sees every system call. The warden reads a worker through `/proc/PID/mem` and `pagemap`, which an ancestor may.

## Stopping, and what is not saved

A snapshot that lets the job run would have to record messages on their way, inside locks, pages and barriers. The job stops instead.

No state of locks, condition variables or barriers is saved. A worker knows which locks it holds and which call it is blocked
in, so a new job gets that state by being asked again. A waiter on a condition variable simply wakes. A section's unsaved
writes stay in its worker, and are stored again once it has its locks.

Only barriers resist: some waiters may have been let go, and others not yet told. Recalling waiters from the registry and from
seats would have tied checkpoints to how barriers work. So workers count their passes. A barrier lets go in groups of its count,
so if the sum is a multiple of the count, and fewer than that are waiting, nobody has been let go unawares. If not, the waiters look again.

## Finding what changed

A worker can store only to pages that its runtime has made writable, so the runtime lists those. That is too many, since a slab
stays writable, so each is compared with the warden's last copy, and only those that differ are kept anew and sent. The soft-dirty
bit would spare the comparison, but not every kernel has it. Write-protecting all pages at each checkpoint would cost a fault for each run afterwards.

The comparison and the copy are made while the workers stand still, and are most of the pause. Sending is not.
