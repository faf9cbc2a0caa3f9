# What others change while a job runs

Going back took the world outside the undo log to be as it had been. But users edit a parameter file for the next job, install a new model, and deliver the next batch under the name that the job has just freed.
All of that is safe natively. None of it can be undone, so the job now notices, and stops before it changes anything.

| What | Is known by |
|---|---|
| a file that was read since the checkpoint | the name as the program gave it, and its length, its time or else 64 samples each time that it was opened |
| one that was open at the checkpoint | its length, and its time or else 64 samples. Copies on other machines have other times, and hashing all of a model at each checkpoint would take too long |
| a name that the job has freed | a record of each freeing. A file there is the job's if the job ever tries to fill that name, or has moved that very inode. Threads race, so the order of such records tells nothing |

Undoing may be interrupted and begun again, and then a freed name has a half-made copy. So a file that holds nothing but holes and logged pieces does not count as another's.

**Cost.** Opening a file to read it asks the warden, which answers without waiting for the other machines. Removing a name that is in the log already now takes a round.
A job that polls a file which others rewrite stops, if it fails between a rewrite and its next checkpoint, since it could not read the earlier version again. One that has only grown, and has been read since, may be. `LOCKCLOCK_TRUST_FILES=1` turns that check off.

**What is left.** A folder that is listed again may have new entries, and a file that was looked for in vain may exist. Both could be recorded like a read, but that was not built.
Python lists its script's folder at each start, and many programs poll for a file that tells them to stop. Stopping those whenever anything has appeared would fail far more jobs than it saves, and no rule was found that tells them apart.
