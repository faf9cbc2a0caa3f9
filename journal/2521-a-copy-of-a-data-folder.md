# 2521. A copy of a data folder

Nodes tell each other how far their disks have come ten times a second. So after a kill, a folder that was put back as it had been a moment earlier passed for a good one. With the other copy lost, `--resume` showed an old value and ended with 0.

| Option | |
|---|---|
| A third disk records each log's length before an unlock returns | Exact, but every unlock pays for a fault that is beyond two copies anyway |
| After a kill, refuse any shard that has one heir left | That gives up the promise that one machine's disk may be lost |
| Warn | The data is lost all the same |
| A log records its file's birth, and the census refuses a shard whose heirs are all copies | **Chosen** |

Birth is the file's time of creation, or else its inode: a number is soon used again once its folder has been removed. It is the file's and not the folder's, since a user may empty a folder and fill it again.
It is recorded only once a run has begun, so an attempt that fails does not make a copy pass for the original.

A job that has ended well needs none of this, since every node has then heard the others' last progress. Nor does a backup of all folders, which resumes from its own moment. `--repair` overrides the refusal.

**Left:** a disk that is rolled back in place keeps its files' births, and so do files that are overwritten. Their time of change would show only some of those, and `chmod` moves it too. That has a case.
