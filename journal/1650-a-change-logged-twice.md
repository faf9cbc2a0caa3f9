# A change that was logged twice

## The problem

`it_catches_up_unless_the_disk_is_another_job_s` failed once in many runs. A folder that nothing had harmed was "damaged (segment 1 is bad at byte 1923097)".
With a second folder missing, the job could not be resumed.

## Wrong guesses

| Guess | Why not |
|---|---|
| A kill tore a frame | No header follows a torn frame, so it is not taken for damage |
| An old header in a reused file | Files are never reused, and a header's checksum covers its place |
| The killed node still wrote while the next one read | Its lock on the folder lasts until its last thread has gone |

The message covered three things: a bad checksum, a record that cannot be decoded, and one that cannot follow those before it. Only the third was left.

## The cause

Since chains can be reversed (`06c8bca9`, in no release), a copy begins each epoch by dropping the unconfirmed changes that the copy before it lacks.
It passed its own log on *before* it took the changes that it lacked itself. A joiner that is to become a primary is put between the two copies, empty.
So it told the backup of an empty log. The backup dropped the changes that it was still syncing, was sent them again, and wrote them to its disk a second time under the same numbers.

Without `--data` the last copy has no unconfirmed changes. With three copies a middle one has, and for a moment lacked changes that the last had confirmed.

## The fix

A copy first takes the whole log, and then passes it on. It asserts that it never drops a change that is on its disk.
Having the replay skip a repeated number would have hidden this, and real damage with it.

## Why the simulator missed it

It takes a machine that comes back while a backup's disk is busy. A seed's workers have mostly ended or are blocked by then.
The story `a_machine_that_joins_while_disks_are_busy_leaves_every_log_readable` keeps one writing, and catches the planted bug `NewCopyResumesEmpty`.
