# Tokens for files

## The problem

The threads of one process share a page cache. Those of a job have one for each machine, and NFS keeps these in agreement only from a `close` to the next `open`.
With FUSE clients that pose NFS, 38 of 60 reads after a barrier were old, 100 of 300 appended lines were left, and writing a mapping back erased 2 of 300 synced results.
With a client that also holds writes back, sends whole pages and remembers absent names, the old code got every one of the first six stories of `1_on_nfs_threads_have_one_view_of_files_and_names` wrong, and stopped there.

## Options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| Open a contested file in one process, and carry the others' calls there | It does not help descriptors that are open before the writer comes. Another thread's descriptor cannot do all that one's own can, so ordinary programs would meet new stops |
| Flush at each release and revalidate at each acquire, as for memory | Every unlock would wait for the server, also for a private file. Appends without a lock, and writes to different bytes of one page, would still be lost |
| `O_DIRECT` for shared files | Linux's client refuses it with `O_APPEND`, and it does nothing for appends, names or mappings |
| Tokens under the job's own locks | Deputies and a process's last flush write too, and cannot take those |
| **Tokens by mail, managed in `main`'s process** | Chosen. Every call stays where it is, any thread can ask, and a file that is not contested costs one request |

## What Linux's client needs

This comes from reading `fs/nfs/inode.c` and `fs/nfs/write.c`. No real NFS was at hand.

- `statx` with `AT_STATX_FORCE_SYNC` asks the server. For a folder that has changed, that voids its cached names.
- Other clients, as FUSE's, trust a name for a fixed time. A `linkat` that is bound to fail has Linux look that name up again.
- Neither drops a file's pages while it is open for writing on that machine: `nfs_update_inode` puts it off. So they are dropped by `POSIX_FADV_DONTNEED`.
- That passes over pages that are being read ahead, so it is repeated while `cachestat` finds any, for up to 13 ms. Only one worker of a machine does so, while the others wait, or they would drop each other's pages.
- `nfs_can_extend_write` widens a write to a whole cached page. So a token is for a whole file, and not for a range of bytes.
- `fdatasync` reports an error once. The error of a recall's flush is kept for the program's next `fsync` or `close`.

## Wrong guesses

- That the code which holds a token makes no call that needs one. Dropping a descriptor goes through libc, and is trapped, so a `close` waited for the recall that waited for it.
- That it does not matter whether the attributes are asked for before or after the file is opened again. With a client that checks only at `open`, the kernel then appended at the old size.
- That a view stayed stale under `restart`. The posed machines shared their process ids, so a thread had reached the file through `/proc`, by another machine's mount.

## What it costs

[THREADS.md](../docs/reference/THREADS.md#what-if-each-machine-has-its-own-cache-as-with-nfs) has the round trips. On any file system, a job of several machines makes one or two more `fstat`s for each call on a file.
A thread's process that is stopped holds up whoever needs its tokens. `main`'s process keeps about 100 bytes for each file that the job has written.
