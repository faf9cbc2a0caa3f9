# Which disk is right

After a power cut each disk has a different past. One may be missing, one put back from last week, and one may belong
to a machine that was dropped an hour before the end. All of them look whole.

**The longest log is not enough.** If both real copies are gone, a dropped machine's is the longest. So views are
logged, and only copies in the newest view count. Within those, the epoch counts before the length: a copy that left a
chain and came back may, on an old disk, hold changes that were never confirmed, under numbers used again since.

**An old disk of the same run** loses to the other copy. But if that one is missing, nothing in the shard shows that
anything is wrong. Comparing the other shards that the disk shares catches most cases, but not a job with one hot lock.
So each node tells its progress to witnesses on other machines. A third sync in every unlock would close the last tenth
of a second; that was judged too dear for a case with two faults.

**Resume into a fresh first view, or go on from the last?** Going on would have let ranks start while missing copies
were still being filled, but a second failure in that time would then be fatal, and the keeping of the view would have
needed a second way to begin. Instead all copies are put in place first. Rewriting them all would have been simplest,
but it writes all the data again at each resume; so a copy that is only a few changes behind gets just those.

**What the simulator found,** with `--disks`:

- Wrong data, at seed 142 of the first 500. Three machines with three copies; one is dropped; the other two go on and
  then lose their disks. The first one's view was the newest left, and it had every shard. Now the good disks must
  outnumber the bad, if two or more are bad. Thinking about that showed a narrower case, so a change is now confirmed
  only once every member has the view on disk.
- A needless refusal, in 2 seeds of 8,000: two machines that were just rejoining were counted as bad. The first
  fix missed those that had just emptied their folders, which 1 seed in 20,000 showed.

**Does it find anything?** Nine faults were put into the code, one at a time, and up to 3,000 seeds run.

| Fault | First failing seed |
|---|---|
| the last copy does not wait for the others' disks | 62 |
| the heir that is furthest behind is the source | 0 |
| locks are not folded before the ranks start | 5 |
| a disk forgets that it was ready for a run | 21 |
| exclusive pages keep their owners | 9 |
| the old file goes before the checkpoint is synced | 188 |
| records' checksums are ignored | 19 |
| a reopened log is not synced before it is added to | none |
| a disk of an earlier run counts as current | none |

The first survivor can only make a torn write look like damage, which the other copy repairs; the simulator now
forbids that too, though it was not tried against this fault again. The second needs an old disk and a missing one at
once, which the simulator leaves out because it cannot always be detected; `two_bad_disks_are_too_many` has that case.
