# Read-write locks from plain ones

## The problem

Readers must run at the same time, what is written under the lock must be bound to it, and a reader that dies must not
shut writers out for ever.

## The options

- **A count of readers under a mutex, and a condition variable.** A dead reader's count stays. To correct it the lock
  must list its readers, in 56 bytes, and writers must poll for deaths. What a reader writes is bound to nothing. Not built.
- **A shared mode in the lock protocol.** The fastest, but tokens, failover and the simulator's oracle would all change.
  Not built.
- **A gate, and a mutex for each reader** (a *seat*), named by the lock's address and a number. A writer holds the gate,
  and takes and leaves each seat. Deaths and binding are then the ordinary ones. Chosen.

A read costs two critical sections, and a write one more than there are seats. That makes these locks correct and not fast.

glibc lets new readers pass a waiting writer, and a program may rely on it. Here a round trip is so long that a writer
would starve. So a writer keeps the gate shut for 100 ms at a time, and then lets readers by until the one that it waits
for has left.

A reader's writes reach the next writer, and not other readers. On one machine they would reach a reader that comes after
that writer.
