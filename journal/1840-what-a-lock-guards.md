# What a lock guards

A job that goes back into a file lock's section relies on what it had found there. Only the holder's own looks at single names were compared. A listing, a helper thread, an inner lock and an earlier restart each let a shot be done twice.

**The rule.** All that any worker has looked at since the job asked for its oldest lock file is guarded. A listing is guarded as it is at the checkpoint, name by name, so the job's own files do not void it.

| Option | Why it lost |
|---|---|
| Tell every machine of each lock as it is taken | A round of all wardens for each section |
| Compare the times of different machines | Their wall clocks need not agree. An age, counted back from the pause, can only err towards guarding more |
| Guard every look that the job has ever made | Python lists its folder before it takes any lock |
| Give up a listing once another program has changed it within the section | One stray log would hide the rival's mark |

These were reasoned through, and not built.

**Cost.** One message for each request for a lock, and a map of the interval's looks. A job that lists a folder under a lock file now stops if any name of another's comes or goes there between the checkpoint and going back. Nothing tells a log from a rival's mark.
