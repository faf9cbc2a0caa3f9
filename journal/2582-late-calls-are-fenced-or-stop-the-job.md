# A late call is fenced, or it stops the job

[1980](1980-fencing-a-late-write.md) went on with a warning if a file could not be replaced, since a stop "would strike every such job whose machine has simply died". A frozen machine's late write then put an old model over the new. A late `chmod`, `mkdir` or `creat` had no fence at all.

**Dead or silent.** The stop is needed only for a machine that may still run. Each warden now logs its kernel and process id once in an interval. It is dead if its machine has been started again, or if that process can be seen to have ended. Any other is silent.

| A silent machine's call | Fence | Otherwise |
|---|---|---|
| A write, a cut, or a change of a file's mode or time | The file is replaced by a copy | The job stops before any change |
| A call that makes a name, or changes a mode or a time, by name or by descriptor | It goes by way of the bin, which going back removes | With no bin, or on NFS, SMB or FUSE, one whose end the log lacks stops the job |
| A removal or a rename | The same, and its [receipt](2581-a-receipt-for-each-taking.md) is closed | On a file server, one that has been begun stops the job |

The receipt matters on a file server even for new names. A client that is cut off finds the bin in its cache, and sends the rename when the network heals. It cannot make the receipt from its cache.

A creation there has the same flaw, and cannot have a receipt for free. At first that was left as a known bug, since a stop strikes a job that does little but make files. It now stops: the call's beginning goes with the records that it needs anyway,
and its end with the next write, so a job that writes what it makes is in doubt only for a moment.

| Option | Why it lost |
|---|---|
| Have the way in each answer of the warden's | Three kinds of answer would carry it. A worker asks once for each device and interval instead |
| Have the warden make creations too | `open` must give the worker a descriptor, under its `umask` |
| Search for a file's other names, and replace it under all | It takes a walk of the whole file system, and the right to write in each folder |

**What it costs.** A job that only makes files now has a bin too. A machine that loses power is silent, so a job stops if that was within a write, by the [tally](2560-the-tally.md), to a file with hard links, another owner or another writer, to an inherited one, or to one that does not fit twice.

**Locks.** A try that had once been refused was logged only after it had been won, and a request that waits not at all. So a frozen machine's lock could refuse the job's own try, which then took it for a rival's.
Each try is now logged first. To wait at going back for every lock that was waited for or shared would stop a job whose HDF5 input other jobs read for hours. So such a file is only noted, if it is locked then, and a refusal there stops the job.

**Putting files back.** Those calls go by name, and have no inode to take away. A warden keeps a flag beside the files while it makes them, and whoever takes over from a silent one stops. A receipt for each step would have cost two more requests for each of about eight steps a file.
