# What a rank's other threads can see

A rank's threads take turns at calls, but their loads and stores go on meanwhile. Page tables and the actions of signals are the whole process's, so each state between two system calls is seen.

| State | Now | Cost |
|---|---|---|
| A fresh mapping, not yet armed | It is closed until it is armed | One more system call |
| A copy that is being filled, without `userfaultfd` | It is filled elsewhere, and moved in by `mremap` | Each is a mapping of its own, so the limit on those is reached sooner |
| A discarded copy that keeps its memory | None does | Large sections fault their memory in again |
| A watched page, present for one instruction | The instruction waits until nothing on the page is held back | Waits for a neighbour's bytes, which can close a cycle and stop the job |

The first three apply once libc says that the process has had a second thread, and the last once two have made a call or taken a fault. The costs were not measured.
To hold all other threads for each step would keep the wait exact, but would interrupt their sleeps thousands of times a second. Protection keys are not on every processor.

## Threads that block the trap

A stub that tests the address would spare private atomics the trap, but many of them are shorter than a jump. To filter masks from the library's loading on would miss a rank that loads it late.
So a thread that blocks `SIGSEGV` is sent the signal that glibc keeps for `setuid`, which no thread can block through libc, and the handler changes the mask that its return puts back.

## What is left

- A thread that has never made a call or taken a fault is not counted, and could read a watched page during another's step. So could any thread while the runtime passes over a buffer without waiting.
- A thread that blocks signals by a raw system call still dies at an atomic. Without `/proc`, so does one that blocked them before the first region.
