# A frame in doubt, and the formats of earlier releases

## The problem

When `fdatasync` fails, Linux reports that once, and keeps the pages as clean ones. A resumed job read such a frame, found it good, and appended to it. After a remount there was a hole in every copy's log.

A header is written after a frame only when its sync has succeeded. So only a last frame with no header after it is in doubt. But that header is not synced itself, and so such a frame may also have been confirmed.

| Option | Verdict |
|---|---|
| Drop the frame | Loses a confirmed write after a power cut |
| Read with `O_DIRECT`, or drop the cache first | Not every file system has the first, and the second is only advice |
| Have the failing node cut the frame off | It may be killed first, and its disk is failing |
| Write the frame again in its place | A power cut could then tear a confirmed frame, on all copies at once |
| Begin a new segment at every resume | More files, and a header to read in each, where nothing is in doubt |
| Begin a new segment with that frame's records, which names the frame's start as the old one's end | Chosen. A segment appears whole or not at all |

It costs one more write of one batch, at the first resume after a crash.

## Earlier formats

The same step is the migration. Each segment is read in its own format, and a log whose last segment is old goes on in a new one. Each node does that by itself, and only once the census has allowed the job to start.
A command that converts folders would need room for a second copy. Appending to the old segment would have made the old release take the folder for damaged, and overwrite it.

Two traps come with segments that begin no checkpoint:

- A checkpoint may be finished in a later segment than it began in. So the log keeps all from the one in which it began. 0.3.1 would remove that, which is why the format is now 15, with the records of 13. Unreleased work has used 14.
- A crash during the removal of old segments may leave such a segment first. A replay starts at the first that does begin a checkpoint.

A third was found later. A backup of the old segment ends just where the new one goes on, so put over the folder it made a good log. The old segment is cut at its end before any header follows the new one's first frame,
so one that is longer all the same is from another time. A closing mark would say the same, but needs room and a sync that may fail, where a cut can be made again after any crash.
The length tells nothing of a folder that an earlier release left between a segment's creation and its next write. The other folders then show the mixture.

## The simulator

A failed sync now leaves bytes that can be read, and that the next power cut takes. With the old behaviour planted, the first seed to fail was 608. Before every third run all segments get the header of format 13, so faults strike migrations too.

## The same trust elsewhere

Shares, the heritage and the count of shown output get their names only after a sync has succeeded. The undo log is appended to, but every incarnation first writes it anew from memory.
