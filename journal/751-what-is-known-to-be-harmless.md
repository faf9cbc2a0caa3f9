# A list of what is known to be harmless

Under `restart`, a list named the system calls that cannot be undone, and all others passed. An independent test found five that it lacked in an hour: message queues,
`io_submit`, devices, named semaphores and `bind`. Each was done twice after a restart, with status 0.

`restart/effects.rs` now gives every call one of five kinds, and a call that it does not name is irreversible.

| Kind | Because | At a failure |
|---|---|---|
| Harmless | its effects end with the process, a checkpoint keeps them, or checkpoints are put off while they last | the job goes back |
| Undone | the warden has recorded what it changes | the job goes back |
| Judged | its arguments decide: a socket's family or address, an `ioctl`'s file, a signal's receiver | either |
| Confining | a copy would lack the new root, privileges or namespace, so there are no more checkpoints | the job goes back to before it |
| Irreversible, or unknown | | the job stops, and names the call |

Calls on a descriptor are harmless, since what it leads to is judged when it is opened.

## What it costs

A job that has opened a device, signalled another program, accepted a connection or made a rare call stops at a failure before its next checkpoint, where it used to go on and perhaps
be wrong. An open device puts checkpoints off, so a program that keeps one open, as for a GPU, no longer survives a failure. Each `read` costs an `fstat` more, to learn whether a pause could cut it short.
