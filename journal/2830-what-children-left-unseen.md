# 2830. Four things that children still did unseen

[2620](2620-the-spool-is-a-plain-file.md) and [2661](2661-what-tokens-did-not-cover.md) left them open. The losing options were argued, and not built. NFS was posed by the FUSE client.

| Gap | Chosen | Lost |
|---|---|---|
| A child misses a name that another machine's child has made | Watch the child that *looks*, and have each part of each path looked up again, once for the child and at each miss. Only once children have run on two machines | Watch the child that changes, and report its folders: the first child would need the filter too, and so every job that has one. Empty the cache: that takes root |
| A descriptor reads old bytes while the writing child runs | A read from a pipe or a sleep only sets a flag. The thread's next publication does what a wait does | Ask all holders at each read: `popen` would crawl |
| Over ssh a child prints out of its turn | The worker waits at a socket of its relay's, which rings its gatherers and has the head answer a mark. That is three round trips for each child that is not `main`'s | The status socket is a way to the head and back already, but each answer asks every node |
| Long lines are mixed in the file of errors | A file in memory that all append to, read every 5 ms. Its first 4 KB show that it has been emptied | A larger pipe: a write is torn whenever the pipe fills. Such a file for children alone: their lines and the program's would lose their order |

The last has a price. A child's `>/dev/stderr` natively empties the log, and with the pipe it lost nothing. Now it takes away what was written in the 5 ms before.
`fstat` shows a length in the middle of a write, so a batch's end is found by `SEEK_HOLE`, which waits for the inode's lock.
