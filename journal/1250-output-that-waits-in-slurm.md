# Output that waits in Slurm

A task's output goes through a pipe to `slurmstepd`, which queues about a megabyte, and then over TCP to `srun`. Slurm has no way to ask what has arrived.
If the reader is behind and the machine is lost, what had counted as shown is gone.

| Option | Verdict |
|---|---|
| Keep the last megabytes in the manifest, and show them again after every loss | Lost. Each loss of `main`'s machine would repeat output that nearly always has arrived |
| The same, but only since the pipe was last full | Lost. The pipe stays empty until Slurm's queue is full, so the first megabyte is not seen |
| Wait for every connection to `srun`'s machine | Lost. In `srun a \| srun b`, one job would wait for a connection that waits for that job |
| Find `slurmstepd`'s one connection, and wait until its bytes are acknowledged | Chosen |

`sock_diag` tells any user what a connection has been given and what has been acknowledged. The queue is empty when the pipe is, the connection has room, and `slurmstepd` sleeps without having written more.
That process is root's, so its descriptors are hidden. But it connects in the user's name, as seen with Slurm 22.05: its connection is the user's only one that none of the user's processes has.

The kernel does not read its two counts at one moment, so their sum can be too high: it was in 478 of 417,150 looks at a busy connection. An empty queue therefore ends the wait too. Without that rule one run of a test in about 125 hung at the job's end.
That this was its cause is inferred, and was not seen.

**Cost.** A checkpoint that has output waits for an acknowledgement, which TCP may delay by 40 ms. A machine that is lost in that time has all that checkpoint's output shown again, with the usual remark.
The program feels a slow reader a few megabytes sooner.

**What is left.** Nothing is waited for, and output can be lost as before:

- if several connections fit, as when the user has another step on that machine, or none does;
- if a task's script pipes the output on;
- after SIGTERM, or once `srun` has gone.

Nor can it be seen whether `srun` passes on what its machine has acknowledged.
