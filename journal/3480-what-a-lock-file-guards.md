# What a lock file guards

A job held `table.lock` and had appended half a record to `table` at a checkpoint. A machine died, the lock was free while the job went back, and another program's line landed within the record. The job ended with 0.

| Option | Why not, or why |
|---|---|
| Have the warden keep the lock's descriptor | The job would finish. But it carries no record lock, and nothing if the holder's own machine dies, so a check is needed anyway. Not built |
| Stop whenever a file that is open for appending has grown | That strikes each job which has a lock file of its own and shares a log, at every `--resume` |
| **Count what was written under the lock among what it guards, if programs take turns with it** | Chosen. Looks were already guarded so, and are compared before the undoing and again once the lock is back |

Programs take turns with a lock if the job has asked for it twice, or has a rival waiting. One that was tried once and kept says only that the job runs.
My first rule also counted any lock that the job had waited for. A tester's job took its own lock file so, logged one line, and could not be resumed once another had added to that log. Such a lock now guards only the files that its holder has open.
A file is not guarded if another program has added to it within the section. A file that the job has made is guarded only if it appends to it.

What is left:

- The job stops, where one that kept its lock would finish. A rival that only reads the half record is not noticed, as after a native crash.
- A job's first section under a lock that it won by one try, with a rival that polls, guards no writes. If it waited and no rival did, a file that it has closed is not guarded.
- Appends from two of the job's machines within one section look like a rival's.
