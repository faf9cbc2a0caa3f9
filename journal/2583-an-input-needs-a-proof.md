# An input needs a proof, and every look under a lock counts

`judge` passed a file by 256 KB of samples if it had grown or was another machine's copy, and passed any that it could not look at. The hash of a growing file was finished after the program had read it, and so took in whatever had changed meanwhile.

**The rule.** Each way to pass is a named `Proof`. A hash counts only if the file was untouched until it was complete, or if the program had yet to use what it read. An edit before that moment is ordered after nothing, and could natively have come before the read.

| For a file that grows | Verdict |
|---|---|
| Log the range and CRC of each read | It makes a record of each read, and misses a mapping |
| Stop for any growth | It strikes a job that follows a small log |
| Hash each gain while the reader waits | Chosen. The hash is a chain over pieces of 1 MB, so a new version goes on from the last whole piece, if its old samples agree |

A descriptor can also read what the file has gained since it was opened. So a worker looks at the length after each read of an input, and tells the warden if that has changed. Looking before the read would miss bytes that come between the two.

A file of over 32 MB that grows before its first hash is complete stops the job, until a checkpoint has followed that hash.
Another machine's own copy that was never hashed passes only if it is older than the reading. Then the copies differed from the start, and no native run has both.

**Under a lock.** A polled name was excused, since the job "waits for that to change". But a job also polls to make sure that nobody has done its shot. Now only a change that was seen while the job still had its locks is excused.
The warden watched only listings for that, and now watches every guarded name. A worker lets it catch up before any call that may give up a lock.
A second request for a lock that is held no longer begins a new section. The limit is 100,000 looks and not 10,000, and beyond it the job stops where it had dropped the rest. All are compared again when the workers have their locks back.

**Cost.** Reading 600 MB of traces of 240 and 6,000 bytes, on a crowded machine, against 0.4.0's release build. These are medians of the reading thread's own time, over five alternating runs.

| | 0.4.0 | Now |
|---|---|---|
| By `read` | 1.04 s | 1.11 s |
| By `fread` | 0.89 s | 0.91 s |

At first `fread` took 11% longer. Each read already had a look before it, to see whether a signal could cut it short. A descriptor that is known to be an input now skips that.
