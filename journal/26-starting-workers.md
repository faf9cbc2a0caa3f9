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

## What one `pthread_create` waits for

8,192 threads took over a minute to start on 64 machines that the first of them were keeping busy. The call never waited for the new
process. It is a publication (to the page's home, which asks its backup and the page's readers) and then a question (to the
steward, which asks its backup): four round trips between nodes, one after another.

[`benchmarks/creates.c`](../benchmarks/creates.c) makes 1,024 threads on 128 nodes of one 32-core machine, and they either wait or work.
The kernel's `schedstat` and the job's report showed three costs that were not round trips at all.

1. **The steward told every node of every thread.** Its node, which is also `main`'s, was on a core for 2.0 s of the 2.3. Now only the
   thread's own node is told at once, and the others with the next fact that concerns them. That alone gave 0.7 s with waiting threads.
2. **`main` waited for a core**, for 6.9 ms of each 10.4 with working threads, in 2.4 wake-ups. So the publication's last part now
   carries the question, as a barrier's does. That halved the wake-ups, but the time did not clearly fall (6.7 and 8.1 s, against 8.3 and 4.9):
   the scheduler seems to give `main` its share of the processors, however it is cut up.
3. **So what counts is `main`'s own work.** Half of its 0.22 ms went on asking the kernel for every signal's handler, each call a trapped one. The runtime
   has them in a table, which is now read instead.

| Seconds for 1,024, in turn | Before | After |
|---|---|---|
| threads that wait | 2.48, 2.36, 2.23 | 0.46, 0.45, 0.42 |
| threads that work | 11.98, 10.24, 9.14 | 6.16, 4.16, 3.45 |

Earlier runs of the same code, on a less quiet machine, took 0.58 and 0.75 s, and 5.58 and 6.58.

**What is left.** In one more run with working threads, `main` ran for 0.11 ms of each 8.0 and waited 3.9 for a core, and a node waited 0.33 ms for
one each time that it woke. The round trips could go only if the call returned before the registry had the thread. Then a creator's death could
lose a thread that others already have a handle for, and no error could be returned, so that was not built. None of this was measured again on a cluster.
