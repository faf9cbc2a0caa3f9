# 3200. Starting afresh, and from the newest state

## The problem

Six cases lost saved work in one way. A node or a warden looked at its own folder, found nothing, and took that for there being nothing. The machines had changed places, or the folder was locked, unreadable, of the other mode, or on a machine that was down.
There were four separate guards, each for one of those, and each with a hole: one held only in incarnation 0, another only if a header had been read.

## What was chosen

`protocol/src/disk/afresh.rs` has one decision, from one answer for each machine of the list. `node/src/disk/listing.rs` gives that answer, from all of `--data` and without a lock. Ranks send it with their inventories, and wardens with their reports to `Inspect`. The old guards are gone.

| Option | Verdict |
|---|---|
| Decide in `Incarnation::successor`, from the votes | Lost. An obstacle lasts for one incarnation, so the loss of the initiator before it had stopped the job would have let the next start afresh. The initiator's census is taken again until some member has written |
| Let ranks take a disk's only folder, whatever its number | Not built. A label names its node, and after a crash in the middle of a start some disks would be labelled by the old places and some by the new. `Ready` would need the place, which is a new format. So the job is refused, and says which order it needs |
| Need every machine's answer without `--resume` too | Lost. Its user says that the job is new, and jobs over ssh could no longer start while a machine is down |

## The newest state

A tester then found the same mistake in a resume: after drains each disk had two folders, and the stale one was read. Now a machine reads the number of the incarnation in every heritage that it sees. It adopts those that are ahead of its own, and one that is later than all that were read stops the job.
That also keeps a stale folder on one machine from being run anew beside a running job.

The first version read those numbers on the warden's own thread. One file that hung on a shared disk then silenced all three machines. Each is now read by a thread that is given 10 s.

## What nothing can tell

That a disk is not mounted, or that the job's state is on machines none of which is in the list. The random test `1_an_operators_weeks_lose_no_saved_work` leaves out a command for which no disk with the newest state is on hand, and that is its only exception.
