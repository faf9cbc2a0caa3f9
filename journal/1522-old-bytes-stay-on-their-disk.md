# Old bytes stay on their disk

A migration writes gigabytes of snapshots for each shot, over those of the last. A checkpoint in the middle of a shot needs that shot's. They went into the undo log, and so through the first machine to
every warden's memory. At 1 GB the job gave up going back.

| Option | |
|---|---|
| Take a checkpoint before each truncation | One for each shot of each thread |
| Rename the file away, and make a new one | Other descriptors and mappings keep the old inode, and it does nothing for a file that is overwritten in place |
| A nameless file of the warden's | It dies with the warden, though the file itself may not |
| **Copy to a named file on the same file system** | Chosen. Whoever can put the file back can read the copy |

The first 8 MB of a machine's interval still go in the log. Beyond that it has a record with a checksum for each 8 MB. If the disk has no room, the log takes up to 1 GB as before.

A job that read and then emptied 1.5 GB had done both after 6 s on a loaded computer, and its warden had 42 MB. With that warden killed, it went back and printed the native sum.

**Left.** The bytes are read and written, where XFS and Btrfs could share them. A file on a lost machine's own disk still stops the job.
