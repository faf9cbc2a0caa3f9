# A store that interrupts

## The problem

A buffer that went round four threads under a C11 atomic flag, with the default order on both sides, gave a wrong sum in some runs. The program has no race.
The writer published before its store, so every node had heard that the buffer was stale. But a worker gives up stale pages only when it synchronises, and
the reader's load is a plain move. It could be shown the flag's new page while it still had the buffer's old ones.

[Entry 185](185-threads-that-need-not-wait.md) had cured two such loads of libstdc++, by trapping the instructions that one compiler puts after them.

## The options

Only the last was built.

| | Why not, or why |
|---|---|
| Find more loads by what follows them | It never ends, and fails without a word for the next compiler |
| A node interrupts a worker whenever one of its pages goes stale | Every stencil would pay: a neighbour's early notice takes pages from a thread that is still computing |
| Keep pages with atomic words as private copies, which change only at a synchronisation | Readers must be told of each such page before its first store, and every `shared_ptr` has one |
| The storer sends each thread an errand | It needs a list of the living threads, and a message for each |
| Another thread of the reader's process takes away the right to run the program's code | No system call is cut short. But a library's own threads run that code too, and would undo it |
| **The storer has each node signal its workers** | One message each way for each machine. It knows nothing of pages, so it holds however they are kept |

A node does not wait for its workers' answers. When `tgkill` returns, the thread's core has been interrupted, and the thread can take no step before its handler.
So a paused or sleeping thread holds nobody up. The signal is held off during system calls, which it would otherwise end with `EINTR`. The first version
forgot that `pselect` brings its own mask.

Every read-modify-write and every fence interrupts, since the instruction does not say whether anyone polls its word. That removed the matching of
libstdc++, and with it a trap at each release of a `shared_ptr`.

## Runs

[A run](109-runs-of-atomics.md) kept one lock over many atomics, and published all its stores together at the end. A counter in it could so be seen ahead of data that was stored
within the same run. Runs are now only for floating-point updates, which nobody polls, and which were the reason for them. Fences no longer need
to end the one lock. An integer histogram by `omp atomic` pays in full again.

## Polling with `flush`

NAS LU, in its C version, stores its data, then a plain flag, and only then flushes. That is a data race, which x86 forgives. Here the reader can fetch the flag's page
from the writer's node before the writer has published. No instruction of either thread traps in between, so only a total order of all stores would cure it.

We looked for a way to tell such a writer from one that flushes first. A flush after the reader's loop proves nothing about the writer. So any OpenMP thread that comes to one fence four times in the
same state stops the job, and the message names the option that lets a careful program go on. LU of class W is stopped in its first step.

## Code without unwind tables

Atomics there were missed: with a warning in the executable, and with none in a library. What lies between listed functions is now decoded too, if all of it reads as compiled code. We tried
22 of Debian's libraries that are rich in assembly, for fear of patching a table of constants. Only x265 gained traps, three of them, and the one that we looked at is a real `xchg`.

## Threads that sleep

[Entry 104](104-threads-that-spin.md) had a sleep publish only after an atomic instruction. Two threads that each make a release store and then poll with `usleep` waited for ever.
Now the second sleep in a row publishes, as the second yield already did.

## Two mistakes of OpenMP's

The dealer knew a loop by the address of its call. gcc copies that call when a test comes before the loop and again after it, so members disagreed on whether the loop was dealt.
A loop is now named by its region's body and its length, on which OpenMP makes all members agree. A region's first loop is named by the body alone, so that its bounds may move.

A member that read the leader's `threadprivate` data asked for it at the next barrier. That crashed if the barrier was a broadcast, and deadlocked if the leader was waiting in an
`ordered` loop. An errand needs no help from the leader's thread, and the barrier has lost a special case.
