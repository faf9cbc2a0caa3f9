# A try out of turn

A rank's threads are one worker, and took turns at its sections. So a try of a free mutex waited for as long as another thread held any.

Two threads' sections nest in their worker, and the first unlock saves what both have written. That harms nobody if the job ends with any worker. There a try now takes its lock as a *guest*, and `runtime/turns.rs` keeps each lock's thread.
A worker makes one call at a time, so a call that waits would keep the other thread from unlocking. While two threads hold locks, a lock is therefore tried every millisecond, a wait on a condition variable returns as if woken, and a barrier waits for the guest.

## What is left

With `continue` or `--data` a try still waits. A guest's unlock would save half of the other thread's section, and `EBUSY` for a free mutex is a wrong answer. Comparing pages cannot tell two threads' stores apart,
so the cure is a worker for each thread, with an address space of its own. That is what a threads program is.
