# Whose bytes are these?

Going back put old bytes over whatever a file had, cut it to its old length, and removed it if it was new. Only appends were counted ([730](730-going-back-without-loss.md)).
Five cases lost another program's synced bytes in that way, with status 0. The undoing needs evidence that a file is as the job has left it. That evidence must outlive the machine that wrote, and must never accuse a job that is alone.

| Option | Why it lost |
|---|---|
| Compare the bytes with a hash of what the job wrote | A lost machine's cache is lost with it, so on a file server, or after a power cut, a file has any mixture of old and new pages. Threads that race for the same bytes have no order in the log. Both would stop a job that is alone |
| Log every write's bytes, and accept any that the job has had there | As much memory as the job writes, on every machine, and a counter that another has raised may hit an earlier value |
| A linear checksum of each page, summed over the writes | It allows any order, but needs each write's true old bytes, which racing threads and a client's cache do not give |
| Ranges alone | They say nothing of a stack that two jobs add to |
| **The file's time, with ranges and a few checksums for the moments that it does not cover** | Chosen. A lost write can only make the time earlier |

None of the losers was built.

**Bursts.** The warden looks at a file before each change, and the worker just after each write, before the program can give up a lock. A run of calls with no change between them is one burst. Its beginning is logged first, and its end after 40 ms of quiet.
A time that is later than all the job's, at any sight or at going back, is another program's. A burst without an end excuses any time, so two more things are asked. All outside the logged ranges must be as it was, which covers programs that write at once to their own parts.
And a write under an exclusive lock has a checksum of each page before and after, since the rival gets that lock the moment that the worker dies. So has an append, or another's line could pass for one that the job had only announced.

The first version compared times of modification, and stopped a job whose one thread set its file's time while another wrote. The time of change only grows.

**Why the job stops,** though two jobs' parts are apart. Say that it has written bytes 0 to 100 of a new file, and another program 100 to 200. It may have chosen its offset by the file's length. Done again, it would write at 200 and leave a hole, which no native run has. The log cannot tell that from a fixed offset.

**Locks.** A rival may have read the job's sum and not yet have written its own. So going back takes the locks under which the job has written, and only then looks. It waits in the kernel, since a poll never finds a busy lock free.

**New files.** A new file stays, empty, if another program has it locked or open for writing. That is the native run in which the other came first. Keeping every such file and hiding it was rejected: each call that names it, and each listing, would have to lie, for jobs that are alone too.
On a machine's own disk a refused lease tells of every user's descriptors. A file server tells only of locks.

**An undoing that is begun again** has set times itself. So the log says that it has begun, in a step of its own, and the next attempt does not ask again. The last look comes just before that step: a refusal after it would let `--resume` erase what had been refused.

**Cost.** One more `fstat` and one message to the warden for each write. A round of all wardens, and with `--data` a sync, at each burst's beginning and end, and each time that a flood has grown fivefold or by 64 MB. Under a lock, one for each of the first 32 writes in a row.
Jobs that share one large file used to go back if their parts were 64 KB apart and within its old length. They now stop, if the other has written since the job first did in that interval.
