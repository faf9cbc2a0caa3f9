# What counts as shown

Three losses had one cause: output was dropped from the checkpoint on a guess that it had arrived, or that it was still there.

## The file at `--resume`

| Option | Verdict |
|---|---|
| Take an empty file for emptied, whatever its flags | Lost. One `echo` in the script hides it |
| Keep the file's length and a hash of its end | Lost. `srun` may not have written yet, a program may overwrite its output, and over ssh no warden sees the file |
| Keep all output in `--data`, and show it again | Not built. It doubles the room for a job that prints its traces, and needs copies on several machines |
| Keep the length before the job, the count of bytes shown, and the first line | Chosen |

The sum of the two numbers is a least length, whatever else writes there. The line finds a file that something else has filled. It is dropped if the program overwrites any of its output.

Nothing is known of a file behind a pipe, as in `| tee log`, or behind an `srun` on another machine. There `>` cannot be told from `>>`: to refuse would strike every such job, and to show all again would spoil a file that is whole.

## The way to `srun`

[1250](1250-output-that-waits-in-slurm.md) waited for nothing after SIGTERM, or once `srun` had gone. Now each wait has one of four outcomes, and only the first counts as shown.

| Outcome | The job |
|---|---|
| Acknowledged, and written by `srun` if that is here and prints to a file or is a batch script's | goes on |
| Not confirmed 2 s after SIGTERM | keeps that checkpoint's output for `--resume`, which says that it may come twice |
| The connection has ended | stops at a last checkpoint with `--data`, and with 70 without |
| `slurmstepd` has died | goes on without that machine |

`srun` has written all when its threads sleep and its pipe has room. To wait for an empty pipe would hang a driver that reads only at the end.
To confirm a megabyte at a time would repeat less, but costs a delayed acknowledgement for each.

A filter in the task's own script may keep what it has read. Its counts in `/proc/PID/io` prove that it has not if they are as `cat` or `tee` leave them. Otherwise the loss of its machine stops the job.
That also strikes a `grep --line-buffered` which has dropped a line: nothing outside it can tell. To show all again from the last such proof would need all output kept.

**Left.** An `srun` on another machine that is killed loses what its machine has acknowledged.
