# Pipes and sockets between ranks stop the job

Rank 0 stored a word and wrote to a named pipe, and rank 1 read the pipe and found the old word. [1352](1352-file-locks-out-of-turn.md) had made the kernel's locks publications, and left these.

| Option | Verdict |
|---|---|
| Publish at each write to a named pipe or socket | Lost. Streams make their calls within libc, so every call of every thread would have to trap. And a line to a logger would save half a section |
| Publish only once a channel is known to lead to a rank | Lost. The writer may have written and gone on before the reader opens it |
| Have each node read its ranks' `/proc/PID/fd` | Lost. It comes late, misses a short use, and cannot pair the ends of a connection between machines |
| Stop when two ranks have one pipe open both ways | Lost. Fortran opens a logger's pipe so |
| Tell the registry of each end at its first use, and stop at the opposite end from another rank | Chosen |

A use is a read, a write, a one-way `open` or `close`, or having a stream. A pipe is named by its kernel, inode and birth; a connection by its two addresses or processes; a datagram by its receiver's port or path.
Pipes and socket pairs that a rank has made itself are passed over. The ends share the registry's map of libraries, so what `--data` keeps has the same layout.

**The order of the stop.** The first version let a stale word through in two ways. Killing the rank that came second closed its end, which woke the other before its own node had killed it.
So a rank that waits for the registry's answer is now killed only once every node has answered the farewell: with the reader's node held up for 300 ms, the stale word was printed in 40 runs of 40 before, and in none after. And `open` declared a named pipe after it had returned, when the other end had woken too; it now does so before.
A hand-over by nothing but `fopen` or `close` can still be seen late: the job stops, but the rank that declared first may have gone on a little.

**What it costs.** One `statx` at each `open`, read and write of a rank that has a region, and one round trip for each channel. Ranks that only wake each other by a pipe, and hand their data over properly, are stopped too:
two of the tests did so, and now have a child write the byte. So are ranks that all open a logger's pipe with `fopen(..., "r+")`, since a stream's reads cannot be seen.

**Left.** Nothing sees a hand-over through a file, a signal or a third program, or by raw system calls. LIMITS.md lists those.
