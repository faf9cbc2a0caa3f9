# A change that was logged twice

## The problem

`it_catches_up_unless_the_disk_is_another_job_s` once found a folder "damaged (segment 1 is bad at byte 1923097)", which nothing had harmed. That message covered a bad header, a bad checksum, a record that cannot be decoded, and one that cannot follow those before it.

| Guess | Why not |
|---|---|
| A kill tore a frame | No header follows a torn frame, so it is not taken for damage |
| An old header in a reused file | Files are never reused, and a header's checksum covers its place |
| The killed node still wrote while the next one read | Its lock on the folder lasts until its last thread has gone |
| A failed sync ([1720](1720-a-frame-in-doubt.md)) | The test has none, and never loses the page cache |

## The cause

The test ran on unreleased work (`da73aad4`), in which chains can be reversed. There a copy begins each epoch by dropping the unconfirmed changes that the copy before it lacks.
A joiner's empty copy passed its log on too early, so the backup dropped changes that it was still syncing, was sent them again, and logged them twice.

Here no copy drops a change, unless the whole copy is given up, which the log records. A change that comes twice is ignored by its number. So the fix of that work has nothing to apply to.

## What guards against a like cause

- A node asserts that each change that it logs follows the last, after the copy's seed. It would rather fail than spoil its log.
- The simulator decodes and replays each record as it is written, from each checkpoint that a crash could leave as the first. Before, it read a log only where a job had stopped, and a compaction or a rejoining could have erased the evidence.
- A story keeps two ranks writing to slow disks while a machine joins, which random programs seldom do.

Having the replay skip a repeated number would have hidden this, and real damage with it.
