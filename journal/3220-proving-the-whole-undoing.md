# Proving the whole undoing

**The problem.** The checks before going back knew only files that were there. A result that another program had taken, or a folder that was gone, passed them all. The job then failed in the middle of the undoing, or in its second run.
And a reading was excused as soon as the job had changed that name, though the log has only what that change found.

## What was read before the job's own change

| Option | Verdict |
|---|---|
| Compare in the recorder, at the first change | It lacks the other machines' readings |
| Log a version with each first change | Every append to a log pays 256 KB of samples, and it cannot prove the start of an input that has grown |
| **Compare when going back, with the old bytes put together from the log and the file** | Built. It costs nothing until a failure, and no hash if the first change found the very file that was read |

A reader does not wait for its record, so the log's order proves only that a reading was earlier, never that it was later. A late one counts as earlier if its file's time of change is older than the first that the job has seen under that name.
We had taken one machine's records to be in order. They were not: readings that waited were put behind the change that flushed them. A scene with `chmod` showed that.

## What must still be there

A record comes before its call, so the log proves a file only once a call has found it. Two threads' calls on one name may pass each other, which shows as one file that is taken twice. Such a name is not expected.

| Another program has taken | The job |
|---|---|
| a file with bytes that the job or a child had written | stops. It could go on, and did for new files. But a consumer would then get that result twice, which no native run does |
| the same, before `--resume` or after a power cut | goes on. A crash loses new files too, and users tidy up |
| an empty file, a link or an empty folder that the job had made | goes on, and makes it again. Those are mostly locks, which others remove as a matter of course |
| an older folder in which the job had made a name | stops |

The last row first stopped a job that was alone. A call below a plain file, which fails, was logged like any other, and that file passed for a lost folder.

## The random test

`revival/undoing.rs` draws steps of a job, its children and a rival on a few names, and kills a node. A job that stops must leave each inode, time and byte. Any other must end as a native run does with the rival at some moment.
Its first 395 scenes, of which 96 stopped, found four more gaps: a child's product that a rival had taken, a rename of a name to itself that hid a taking, a link that passed for a folder in its place, and the order above.
The next 510 found two: a file that was taken from a folder whose name the job had once replaced, and a child's failed rename, whose target then passed for its product.
It leaves out a call that finds a name taken before a child removes that, and a rival that takes or replaces a link or a folder of the job's making. The log lacks a new link's text, so a rival's link under that name is removed as the job's own.

## What stays

| | Why |
|---|---|
| A rival's write that changes no byte | Outside a burst its time stops the job. Within one, nothing in the file differs from a run without it |
| One between the check of a page and its undoing | Linux cannot compare and write. A lease would close the gap only on a local disk, for a file that the user owns and nobody has open |
| One that equals the job's own unfinished or racing write, or comes within 2 s of a power cut | The file and the tally are then the same with the rival as without it. So any rule that stops for the one stops a job that is alone |
| One to a file that a child has mapped, and a look that the second run makes later | Each is a known bug, whose README has the reasons |
