# Locks that the kernel keeps

Ranks on one machine can guard a region with a file lock, a System V semaphore or a queue. The job knew nothing of those, so the next holder read a stale page.

A rank now publishes before each such call, and gives up its stale pages after it (`interpose/kernel_locks.rs`).

| Question | Answer |
|---|---|
| How are the calls seen? | `flock` is defined by the crate, so that Rust has it too. The others are [rebound](../crates/preload/src/trap/wrappers.rs), which leaves threads programs alone. To trap all of a rank's system calls would cost every rank microseconds for each |
| What of `close`? | It publishes if its descriptor has been used for a lock. To know the file instead would take an `fstat` at each `close`, and would have the runtime's own descriptors of it publish too |
| What of a second thread? | It takes the rank's turn if no other holds a lock or waits for a worker, and else passes nothing on. To wait would hang a program in which the rank that is waited for needs the file's lock |
| Is an open section saved so far? | No. A program that only writes a log under a file lock would have its sections cut, or their bytes held back |
| What of pipes and sockets? | They are left. Each `write` of a rank that serves clients would be a publication |

## What it costs

Each such call takes a publication, which is free if nothing has been written, and one exchange with the node. That was not measured. A job of one rank pays nothing.
