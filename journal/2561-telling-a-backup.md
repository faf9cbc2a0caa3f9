# Telling a backup of `--data` from the latest checkpoint

A job was stopped, its `--data` was copied, and it was resumed to its end. Resumed again from the copy, it appended its second shot once more. An older file had to be allowed to grow, since scripts add lines to a log between two runs.
Nothing inside `--data` can tell the two apart, since the backup has all of that.

| Option | Verdict |
|---|---|
| Refuse every file that has grown | Strikes each script that notes a requeue in its log |
| Let the [tally](2560-the-tally.md) be the mark, and keep it outside `--data` | A killed job whose `--data` and files are both restored would have lost the account of its own writes, and be refused |
| Leave a mark when a checkpoint is gone on from | It could never be removed |
| **A token: an empty file outside `--data`, which lives as long as its log is the latest** | Chosen |

None of the losers was built.

A machine leaves a token on a mount when it first writes there in an interval, and at a checkpoint if the job has written to a file there that it had not made. The next checkpoint removes it, and so does going on after the files are put back.
Each new burst's id is written into it, so a backup from earlier in the same interval is told too.

A token that is gone is no refusal, since a job may have moved with its files. It only takes two allowances away: a file that the job had not made must have its old length, and a burst without an end excuses no time that is later than the tally's last call.
The price is one empty file for each machine, high above the job's files, that a stopped job leaves if it is never resumed.
