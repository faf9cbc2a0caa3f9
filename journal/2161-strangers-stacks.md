# 2161. Strangers' stacks

A stack was shared only with its thread's descendants, from that thread's first `pthread_create`. A worker of FFTW's pool hands an inner loop on its own stack to idle workers, and that stopped the job.

| Option | Why not, or why |
|---|---|
| Let any thread reach a stack that has been lent | A worker that finds enough idle ones creates no thread, so has lent nothing |
| Share each stack from the start, or from its thread's first post | Every call stores to it. So each critical section of an ordinary program would copy, compare and send a page of frames |
| Signal the owner, and have it share its stack | It may be in a system call that a signal would cut short, or in a wait that cannot be adjourned |
| **The owner's deputy takes the pages away, and hands their bytes over** | It works whatever the owner is doing. The owner finds out by a fault |

Only the last was built. `services/stacks.rs` has the argument. It is cut down from `da73aad4`, where a thread also shared its own stack before an atomic access there, a `fork`, or a publication in a section that may be discarded.
That slowed programs in which nobody touches another's stack: there, read-write locks under `continue` took 39 s where they had taken 3, until they were rewritten.
Here such a stack is pinned instead, and a stranger's access stops the job as it did before. So every new path begins at a fault that used to be fatal.

A first version served the owner's fault only in the program's code. The test in which the owner sleeps in `read` failed, since the runtime then copies the bytes to the stack.

**Cost.** Nothing for a stack that no stranger touches. Each stranger pays two acquires and an RPC once for each stack. The owner's sections then save its frames, as those of any thread that has created another do.
