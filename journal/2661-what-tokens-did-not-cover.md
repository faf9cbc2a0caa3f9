# 2661. What the tokens of NFS did not cover

The losing options were argued, and not built. All was tested with the FUSE client that poses NFS's caches.

| Gap | Chosen | Lost |
|---|---|---|
| A child takes no token for names | Each change reports its folder to the manager, by mail that precedes the answer to any recall. A machine renews those before it starts a child | To report a folder once for each grant: a spawner may read the list between two changes |
| Nor for bytes | After a wait, each holder asks the server about its open files, and drops the pages of those that have changed | To recall all tokens: every wait would drop a large input from every cache |
| `flock` with `nolock` | The kernel grants it, and the thread then asks the job's other holders, one thread at a time | A second lock in `main`'s process: with working locks it would conflict with the first, and it would have to follow `dup` and `close`. A stop: HDF5 locks every file that it opens |
| Invented inodes, and FS-Cache | The manager compares files by path too, and the job stops before a written one is used on two machines | Tokens by path: a rename breaks them |
| One time for two changes of a folder | The writer touches it until the time differs, once for each grant. Only on real NFS, so this is untested: some FUSE file systems never move a folder's time | To do so at each change: a second for each new file on a coarse server |
| Cloned disks | Machines other than `main`'s show their own disks as other devices | To do so on all machines: `main` would lose the numbers that `/proc` lists |

**Left** are a name that one child makes for another, and a child's write before it is waited for. Both need sight of children's calls. To ask all holders after each read from a child would make `popen` crawl.
