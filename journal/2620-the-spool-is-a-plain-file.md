# The spool is a plain file

[1373](1373-output-that-stays-a-file.md) gave workers a file in memory, and then grew imitations on top of it. `/dev/stdout` was a duplicate that pretended to append, or to count from where it was opened. A log was never compared, and
a change to it was taken for a child's `>/dev/stdout` if 64 sampled bytes differed. A file that took the errors too was a log until the first seek. Five cases lost data or answered wrongly, each at a gap in one of those.

| Option | Verdict |
|---|---|
| Mend each imitation | Lost. That of appending alone missed `dup`, another thread's `FILE`, `pwrite`, `"a+"` and `freopen` |
| One pipe for all output | Lost. It brings back the filter that asks whether its output is a file |
| Stop at any seek in an output that was opened by name | Not needed. It would stop every unformatted Fortran unit there |
| Let the kernel open the spool again, and compare a log like any other | Chosen |

The reason for the duplicate was that a second offset would not outlast a checkpoint. Keeping it takes one more kind of descriptor there. A cut then reaches the real file by the path that `>` already had, which stops if anything else has lengthened that file.

Three things had to stop the job, since a stand-in cannot do them: a lock, a read of pieces that may have been freed, and a change on another machine than `main`'s, whose spool has no offsets. That spool now begins with a few bytes, or being emptied would not show.
One more gap was found while reading: a cut makes holes, and a freed piece is a hole already. The kept piece after it tells the two apart.

**Cost.** A log's pieces are compared as they are freed, and a checkpoint has up to 6 MB of it, as with `>`. A program that opens `/dev/stdout` with `"w"` now empties its log, as it does natively.

## Errors

Without `restart` and on the command's machine, workers now inherit the file of errors. The rest keep their pipe, and their case stays open.

| Option, none built | Why not |
|---|---|
| The file itself under `restart` | Opening `/dev/stderr` would count as a write by name to the output, which cannot be undone. It does nothing for ssh |
| A spool that appends | It is looked at every 10 ms, so a dying machine's last words are lost. Each `>/dev/stderr` of a script empties it, which brings the guessing back |
| A socket, whose writers are known | It cannot be opened by name |
| A terminal, whose writes are whole | Programs would draw colours and progress bars into the file |
