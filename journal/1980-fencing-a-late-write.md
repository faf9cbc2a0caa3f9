# Fencing a late write

[124](124-two-bugs-in-going-back.md) left the time from the last look at the lease to the end of the call, and said that no user process can close it. On a file server that time is most of a writer's life, and a client that is cut off sends its request again when the network heals.

**The rule.** The lost machine cannot be stopped, but its call goes to an inode. The log already has each [burst](1700-whose-bytes.md) before its first call. If one has no end and its warden is no member, going back replaces that file by a copy, and only then puts the old bytes in.
A burst's id counts up from its warden's boot, so no record has changed its form.

| Option | Why it lost |
|---|---|
| Look at the lease after the call, and fail the job | It cannot tell a freeze before the write from one after it, and the job may have ended |
| A timer that kills the worker as its lease ends | It would kill healthy writes of gigabytes, and takes back nothing that is in a client's cache or a socket |
| Compare the file again at each checkpoint | It finds the loss and does not prevent it, and misses a write after the job's end |
| Copy every file with a burst that has no end | A killed node, the commonest failure, would copy a whole image for nothing |

These were reasoned through, and not built.

No copy is needed if the kernel says that nobody has a local file open for writing, or if the job wrote under a lock on that very file, since going back has waited for that.

**Cost.** Only a machine's loss during a write, or just after it, costs one copy of that file, which XFS, Btrfs and NFS 4.2 can make without moving its bytes. `tail -f` stays with the old file.
A program on another client of the server that has it open, unlocked, gets `ESTALE`, as it does when a new file is removed.

**What is left.** A file with hard links, another owner or another writer cannot be replaced without harm, nor one that does not fit twice. To stop would strike every such job whose machine has simply died, so the job names the file and goes on.
A call that goes by name, such as `unlink` or `rename`, has no inode to take away but its folder's.
