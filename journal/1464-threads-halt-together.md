# Threads halt together

On 16 machines, the profiles of a migration and of a gradient had about 950 ms of "main alone, up to its end", though `main` had nothing left to do. That was [the ending](721-one-ending.md):
it asked the registry where each of 63 threads ran, and then had each halt and flush, one after another.

`main` now takes the places from which the threads greeted it, and asks all at once. A thread that has something buffered only halts, and flushes in its old turn, since the order of flushes can show in a file.
A program with a writable mapping of a file keeps the old sequence, for the same reason.

An empty OpenMP program on twelve nodes, with `--link 20ms --on-failure restart`, one run each on a loaded machine:

| Threads | Round trips of the job | From `main`'s return to the command's exit |
|---|---|---|
| 12 | 90, and now 45 | 1.55 s, and now 0.59 |
| 48 | 222, and now 53 | 4.69 s, and now 0.85 |

Having each node answer where a thread runs was the other option. A node hears late of threads that start elsewhere, so it would have needed more messages at every creation.

**Left.** Where unlocks wait to be saved, creating a thread takes about two round trips, one after another.

## A round for each new file

PyGRT had 9.9 s of 16.5 under that same heading, while it wrote about 1,500 small files. That is another cause, and is not mended. With `--link 20ms` on four nodes, 200 such files in 14 new directories
take 26.6 ms each under `restart`, and 0.5 ms under `stop`. Every member notes a file before it is made.

To skip that round inside a directory that the job has made since its checkpoint is not safe by itself. Going back spares such a directory if it holds a file that the log does not name, since that may be another program's.
It needs a way to tell the job's own files there without the log, such as a mark on the file that is set as it is made.
