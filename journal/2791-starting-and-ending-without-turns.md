# 2791. Starting and ending without turns

A job with one empty region, on 16 emulated nodes of four threads under `restart`, took 333 round trips from launch to exit, at 100 ms each. 294 of them were its ending.

## What the log showed

| Turn | Trips a thread | Now |
|---|---|---|
| The conductor asked each thread to halt and flush, and waited | 1 | It asks all at once |
| The halting thread read `Instant::now()`. That is the program's clock, so it first measured `main`'s, three times | 3 | It reads its process's own |
| The conductor asked the registry for each thread's node. That is a trip unless it is on the coordinator's node | 0 or 1 | Nodes keep the places that facts name, and the first such question has the coordinator tell all |
| The leader wrote each new thread's argument beside the last, which that thread had borrowed, so each start waited for a publication | 0 to 1 | All arguments are written before the first start |

The second was a surprise: the design had put all four trips down to the first.

| 16 nodes of four threads | Before | After |
|---|---|---|
| Trips from `main`'s return to the job's end | 260 | 11 |
| From launch to exit | 333 | 60; 55 with [2792](2792-first-use-of-an-allocation.md) and a heap that takes no lock |

## Which order is kept

`exit` flushes streams one after another, and that shows only where two lead to one file. So a halted thread reports the inodes for which it has bytes, and waits. Those whose files no later thread shares then flush together.
To let every thread with any buffered byte take a turn lost: a log for each thread is ordinary. It was argued, and not built.

## The scan for atomics

Before its first thread, `main` decodes each unmarked library. With FFTW that takes 0.04 s of processor time, and with OpenBLAS 0.41. The result for a file with 4 MB of code is now kept in `/var/tmp`, and the next job takes 0.03 s.
The build ID alone lost as its name, since a patched file keeps that. The home folder lost too: on a cluster that is a file server, which every rank would wait for.

**Left.** Of the 55, wardens and nodes take about 18 to begin and end, and first faults about 25: each size class and record lies in a block of its own. Under `--on-failure stop` each start is logged on a second machine, which is two trips a thread.

## Not built: new files without a wait

Under `restart` each new file still takes 2.1 trips: one to log its name, and one for its first burst. To log the job's own folder once, and send those records without waiting, is not enough.
A machine that dies in that trip leaves a file which the log does not name. Going back could then neither remove it, since it may be a rival's, nor keep it, and to stop would strike every job that writes files all the time.
The proof would be a ledger of those records on the folder's own file system, beside the tally, which going back merges into the log. That was argued, and not built.
