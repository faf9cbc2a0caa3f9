# 1441. Claims by removal

[1363](1363-marked-claims.md) left claims by `unlink` and `rename`. If the caller's machine is lost between the record and the call, and a rival takes the task, going back gave the task out a second time.

| Option | Why not |
|---|---|
| Judge a `rename` by the inode at its destination | Rivals that all move `todo/x` to `doing/x` leave the same evidence. So does a consumer that has taken the result away |
| Make an `unlink` a `rename` to a private name, and remove that after a second round | Every run would pay for a failure that hardly any has: whoever lists that folder meanwhile finds a name that the program never used. It needs a writable folder on the same mount, and does nothing for `rmdir` |
| Stop whenever a removal has no outcome in the log | It strikes jobs that replace their own snapshots all the time, which have no rival |

**The rule.** The last, but only for a name that the job has not itself made or written. Such a call has its success logged, without the program waiting for that. If the log has no outcome and the name is still there, the call's records are withdrawn.
If the name is gone, the job stops before it changes any file, and `LOCKCLOCK_TRUST_FILES=1` lets it resume.

**Cost.** One more round of the wardens for each removal of another's file. A job without a rival is stopped needlessly if a failure falls between such a call and its second record. That is one message to the warden and one from it.
A machine remembers 100,000 of its own names, and forgets them when the job goes back; the checkpoint's list of written files makes up for that on local disks and with `--data`.
