# A way through the bin

[1980](1980-fencing-a-late-write.md) left the late call that goes by name. [1981](1981-who-has-taken-a-name.md) made `unlink` a rename, which a watcher does not take for a removal, and could do nothing for `rmdir`.
Both need something to happen within the program's one call. The kernel's walk along the name is such a thing.

**The fence.** `rename("model", "kept")` is made with `BIN/../../proc/thread-self/cwd/model`, and so are `unlink` and `rmdir`. Going back removes the bins, so a late call finds nothing. After any error the call is made again as it was given, if the lease still holds.

**The evidence.** The removal of an older name also goes through a new symbolic link in the bin, a *turnstile*. Following a link sets its time of access, so that tells whether the call was begun.
It does not tell that it succeeded. So the worker looks at the name just before, and sets the time back just after a failure. To be misjudged, a rival must come between that look and the call, and the machine must be lost before the next call.
The time need not outlast a power cut. So if another kernel finds a turnstile unused and its name gone, the job stops.

| Option | Why it lost |
|---|---|
| Two renames, by way of the bin | Other programs find neither name between them, and a crash there leaves the file in the bin |
| A signal at the end of the lease | It comes too late for a process that is stopped at the entry of its call |
| Link the file into the bin, and then unlink it | Afterwards the job's `unlink` and a rival's look the same |
| Rename it out, link it back and unlink that | A rival can take it while it is back |
| Look in `/proc` for the folder's watchers | It reads every process's descriptors, and misses other users' |
| A link that leads to `/` | `scp -r` of `--data` would copy the whole machine |

These were reasoned through, and not built.

**Cost.** A bin in each interval in which a machine renames or removes anything, and a longer walk for each such call. A removal of an older name makes and removes a link, where it made a rename. An `rmdir` of one takes a second round of the wardens.

**What is left.** With `noatime`, and on a file server, `unlink` is still a rename. The fence does not stop a call that has passed the bin, such as a request that a client of NFS sends again, nor one whose client has the bin in its cache.
