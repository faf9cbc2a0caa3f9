# Children beside other machines' caches

Two cases were left on NFS. In both a child, which has no runtime, did something that another machine had to know of.

| One rule for both | Verdict |
|---|---|
| Run every child on `main`'s machine | Its cache is still not the threads'. And a tool for each shot would use one machine |
| Give a child's reads and writes tokens | Each would wait for its watcher and for `main` |

So each has its own. All options but the built ones were only reasoned through.

## Word from another thread's child

To renew at every read of such a pipe costs a call to each process for every 4 KB. So a call that can bring word only sets a flag: a read of a pipe, a socket or another thread's descriptor, a sleep, a lock, or a look at a name.
The next read of a file, or publication, asks `main` which other threads have children. It has those children's writes sent to the server, and all caches renewed.
A thread that is told of none does not ask again until a parent tells it to. So a job without children pays one round trip for each thread, and one on a coherent disk pays only two for each child.

## A child's lock under `nolock`

| Option | Verdict |
|---|---|
| Stop at every lock of a child's | It strikes HDF5's tools |
| Have `main` hold the lock for the child | The native answer. But a lock ends with a `close` or an exit that nobody sees, and a waiting call would hold up its whole family's watcher |
| Mark locks by files on the server | The folder may be read-only, and the program would list them |
| **Stop only at a conflict** | Built |

The watcher asks the child's parent, which notes a claim and has the manager of tokens put it to all other machines that have the file. Those object if they hold a conflicting lock, or have a child that claims one. A thread that is granted a lock asks in the same way.
A claim lasts until the child's family has ended, so tools that use a file in turn, or only read it, go on. It covers the whole file, so two children that lock different records at once stop the job.

The price is that every child is watched on a machine with such a mount. FUSE does not say who decides its locks, so it counts as such a mount, but for a few kinds that are known.
