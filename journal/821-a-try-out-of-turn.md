# A try out of turn

A rank's threads are one worker, and took turns at its sections. So a try of a free mutex waited for as long as another thread held any.

Two threads' sections nest in their worker, and the first unlock saves what both have written. That harms nobody if the job ends with any worker. There a try now takes its lock as a *guest*, and `runtime/turns.rs` keeps each lock's thread.
A worker makes one call at a time, so a call that waits would keep the other thread from unlocking. Such a call is therefore put off until its thread is the only holder, and meanwhile no new guest is let in. A lock is also asked for in slices of 50 ms, since the guest may be waiting for this thread.

The first version only polled, and let every wait on a condition variable return as if woken. Guests whose sections overlapped then kept a barrier off for good, and the contract allows no spurious wake-up.

## What is left

With `continue` or `--data` a try still waits. A guest's unlock would save half of the other thread's section, and `EBUSY` for a free mutex is a wrong answer. Comparing pages cannot tell two threads' stores apart,
so the cure is a worker for each thread, with an address space of its own. That is what a threads program is.

A wait still returns as if woken where it could otherwise never be made: if the other holder needs its mutex, or has itself been put off for a second. Before there were guests, those programs hung.
