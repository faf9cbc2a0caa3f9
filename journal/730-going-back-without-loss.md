# Going back without loss

Going back used to act on the undo log at once, on every machine, and trusted that the files were as the job had left them. Now it has three orders, and only the last changes anything.

1. **Inspect.** Is the folder this job's, and is anything irreversible? Where several machines have changed related names, each leaves marker files.
2. **Verify.** Machines that see each other's markers give their records to one of them. That one checks that each file has the bytes which the log lacks, and none beyond what the job appended.
3. **Recover.** Renames are undone by renames, latest first, and then the rest by states as before. A `PutBack` record then voids the log so far, so a second failure does not undo it again.

**Telling whose bytes are whose.** A lost machine's count of its appends is lost with it, so the count must be in the log before the append is made. That is a round of all wardens,
and with `--data` a sync, for each `write` to a file that is open with `O_APPEND`, where it was one for each file. After 32 such writes in quick succession a machine claims ahead, about 20 ms' worth,
and gives back the rest after 40 ms of quiet. Each claim carries the length that the worker saw, so another program's bytes can hide only in the very last claim before a failure.

Keeping the other program's bytes and removing only the job's was rejected: it means rewriting a file to which that program may be appending.

**Finding out what is shared.** Inode numbers and times are alike on machines that were cloned from one image, and differ between mounts of one FUSE file system. Only a marker is proof.
Undoing every record in the log's order, one machine after another, needs no proof, but takes a round for each change of machine and cannot check first.

**What is left.** A piece of 64 KB that the job has overwritten comes back whole, with any other program's change to it. A file that the job has extended at an offset, or emptied, is taken for the job's alone,
and so is every file once a child has run under `--rerun-children`.
