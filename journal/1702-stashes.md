# Old bytes stay on their disk

A migration writes gigabytes of snapshots for each shot, over those of the last. Their old bytes went into the undo log, and so into every warden's memory. At 1 GB the job gave up going back.

| Option | |
|---|---|
| Take a checkpoint before each truncation | One for each shot of each thread |
| Rename the file away, and make a new one | Other descriptors and mappings keep the old inode, and it does nothing for a file that is overwritten in place |
| A nameless file of the warden's | It dies with the warden, though the file itself may not |
| **Copy to a named file on the same file system** | Chosen. Whoever can put the file back can read the copy |

The first 128 MB of a machine's interval still go in the log, so most jobs never see a *stash*. Beyond that the log has a record with a checksum for each 8 MB. Zeroes are only counted.
A stash is removed once every member has taken the next commit.

**A stash must not cost the job its room.** It grows only while the disk has as much free again, and otherwise the log takes up to 1 GB as before. If a write of the job's would leave under 32 MB beside it, it is emptied, and the job cannot go back until its next checkpoint.

**Left.** The bytes are read and written, where XFS and Btrfs could share them. A quota is not seen in what is free, and a machine gives up only its own stash. A warden that loses its command leaves its stash, since the others may be going back without it.
