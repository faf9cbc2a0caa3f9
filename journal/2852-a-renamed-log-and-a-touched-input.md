# A renamed log, a touched input, and a compiler's scratch file

**A renamed log.** `mv log log.1` before `--resume` was refused. An earlier fix accepted any new file under the old name, and so also an older copy that had been put back.
Now the old file itself must be found: in the same folder, by its inode and birth, with all its length and its first line. The new one must be empty or lack that line, and no output may be in doubt.
The first line and the length alone would have passed the log of another job of the same survey.

**An input whose time of change alone has moved,** as by a hard link or `chmod`, stops going back if it had no hash yet. No proof was found that spares it.

| Idea | Why it is none |
|---|---|
| The same length, inode, samples and time of modification | A write and `touch -r` give those too, and a privileged case does that |
| A link count or mode that differs | That explains the time, but does not exclude a write. And a link that has come and gone leaves neither |
| inotify, or a lease | They see one kernel only, so not a file server, where large inputs lie. And they die with the warden |
| A checksum of each read | It misses mappings and programs, and the last reads of a lost machine |

So the doubt is kept short instead. The warden notices such a change while it hashes, or within its round of the inputs that are too long for that, and asks for an early checkpoint, as a child does.

**A scratch file.** A storm failed when a machine was lost while `gcc` ran: its `cc8MIZpb.s` stayed aside for good, since the second run chose another name. To delete it could lose another program's bytes ([2610](2610-what-children-have-made.md)).
At the job's end it now goes back to `TMPDIR`, where a native crash leaves it too.

**Clauses that had no case** ([2695](2695-a-second-reading.md)). The texts of `getnetgrent` stopped the job, and are now shared. That of `openblas_get_config` was empty in another thread, and each process now fills it in.
A child's `flock` under `nolock` has a case. To stop at every such call would strike HDF5's tools, which all make one.
