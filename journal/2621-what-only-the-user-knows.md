# What only the user knows

Three things were guessed, and each guess had a case in which the job ended with 0 and a wrong result.

## Whether a command is a second try

[1941](1941-what-a-loop-gives-its-commands.md) compared variables, pipes and the files that a program's constants name. Now `--rejoin` says it, and all of that is deleted.

| Option | Verdict |
|---|---|
| Trust the record in `/tmp` alone | Lost. A new container has none, and would join |
| Ask the other machines before every start | Lost. A command that asks does not answer, so two that start together wait for each other |
| A node or warden refuses a place in a job that it has not founded, and the command runs itself anew, to wait | Chosen. A node's first request names no view change, so no slot is ever opened to it |

Deleting the comparison alone would have brought back another wrong answer: a command that dies before its job has formed, and whose successor forms that job with the others. So a machine counts such commands, and only equal counts meet.
The count lapses after 150 s, when no partner of the dead command can be left. The price is that one who interrupts a waiting command, and runs it again without `--rejoin`, must run the others twice.

## Which checkpoint

[2120](2120-what-the-earlier-checkpoint-undoes.md) took two failures with one status, or one within an hour of Ctrl-C, for an answer to a signal. Now only `--resume=before-signal` takes the earlier checkpoint, and a job that fails names that option.

`--resume=if-any` cannot be decided by the command: on a shared disk another machine may just have made the folder, and over ssh the command may not see it. So an empty disk offers the job's start as its checkpoint, with the lowest era, and the usual choice does the rest.

## How much output a reader has

| Option | Verdict |
|---|---|
| Write the count after each piece | Lost. It bounds the doubt, and turns a repeat into a loss |
| Refuse whenever output is left in the checkpoint | Lost. That strikes every `| tee` and batch script, whose last output SIGTERM keeps back |
| Refuse unless a record or the file proves the count, or `--print-from` gives it | Chosen |

The record is written only once the job has ended, by an initiator that has handed on nothing beyond its count, and is good only for the next incarnation. A file proves the count if it has just a beginning of the rest, or nothing like it.
The simulator's user answers when asked, and its judge no longer lets a job end with 0 after any byte has come twice.

`check_filter` ignored the filters of an earlier command, so the job that it had stopped could be resumed without what was lost. That was shown with the released build, and is now refused in the same way.

A machine that is lost while it shows output leaves the same doubt. It used to be announced after the loss of any machine. Only an initiator shows output, so one that has led ever since the checkpoint has none.
