# A register of the kernel's state

A revived process had what somebody had thought of. The table of system calls said "repeatable" for a dozen calls whose state nothing kept, and the word that wakes a joiner was found by an offset in glibc's record.

| Option | Verdict |
|---|---|
| Log each such call, and make it again | Lost. Constructors make them before any call is trapped, as OpenBLAS's request for AMX |
| Call them irreversible | Lost. Any job with OpenBLAS on a current Xeon would never go back |
| Ask the kernel for each value, and always restore it | Lost. A policy that `numactl` gave on one machine would follow a worker to another |
| Ask the kernel, and restore what differs from the value at the process's start | Chosen |

The three that lost were reasoned through, and not built.

A row says whether the program can go on without it. A machine that refuses AMX stops the job with that reason, and one that lacks a memory node does not.

**What has no row.** Priority, policy and affinity, which the node sets for each machine. The state of single mappings, from `mbind`, `mlock` and `madvise`: only `/proc/PID/smaps` tells it, which walks the page tables of all shared memory. Of those, only `MADV_WIPEONFORK` and `MADV_DONTFORK` can change an answer, and only a child's.
