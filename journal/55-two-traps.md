# Two known traps, judged against the memory model

## A barrier that lacks threads

After any death, a barrier that needed more threads than were alive waited five seconds and was then broken for good.
The model allows `EOWNERDEAD` for a barrier "that too few workers are left to fill", and nobody can tell a `main` that is about to create
more from one that is waiting for the waiters. So the five seconds stay. But once enough threads exist, and no dead worker has
used the barrier, the model gives no reason to fail. It now works again from then on (`tests/programs/threads/latecomer.c`).

## No warning before radiosity crashes

Under `auto` the job warns when unlocked writes have passed through a mutex that *later* begins to publish. A mutex that never
meets a condition variable is as under `entry`, and the model promises no warning for it. One could be given at every
unlock that leaves unlocked writes behind, but `main` does that whenever it writes its own stack, so nearly every right program would get it. This was left as it is,
and radiosity was not run again. A segmentation fault already suggests `--consistency release`.

Reading that code did show a warning that was due and not given. A signal just after an unlock makes the mutex publish, but another thread
may be in its next section by then, and that section's unlock does not publish. The node looked for withheld writes only when it
heard of the change, which could be before that unlock. It now looks at the unlock too (`overlap.c`).
