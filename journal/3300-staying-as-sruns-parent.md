# 3300. The command stays as the parent of `srun`

## The problem

In an allocation the command replaced itself by `srun`. Six cases had that one cause: files became pipes (a wrong sum with status 0), a `while read` loop ran once, SIGTERM became SIGKILL, a job that had outlived a task ended with 137 or 143, and the next job waited for a dead machine.

## The options

Only the last was built. The others were reasoned from Slurm's manual and from this code.

| Option | For | Against |
|---|---|---|
| Be a head, with one `srun` for each machine as the remote shell | Streams and status are those over ssh, with no new rule | A step for each machine: Slurm's default of 40,000 steps ends a loop after 156 jobs on 256 machines. Its tasks pass on only whole lines, so messages need framing |
| Be a head, with one `srun` whose tasks take logins | The same, in one step | A small sshd of our own, and one more open port. Slurm signals a script and its step from different daemons, so `main` would get a time limit's signal twice, and `--signal` without `B:` would never reach the head |
| Tasks open the files by name | No socket | No shared offset, so errors through `srun` overwrite the output after `2>&1`. No pipes |
| **Stay as the parent, and hand the descriptors to the first task** | Tasks keep all that they know of Slurm. A batch script runs on its allocation's first machine | Needs a second way for a command on a login machine |

That second way was nearly there. The runtime already stops a job that seeks in a stream which the user's shell had as a file, so the tasks only had to be told which those are.

## Details

- **Reports** are marked lines of a task's standard error. A file in the home directory would meet NFS's caching of missing names, and a socket would meet a login machine's firewall.
- **The status** is the worst that the tasks report. A majority was the first idea, and is wrong: only the first task knows that its output could not be written.
- **Signals** first all went by `scancel`, which also kills a child of the program with SIGUSR1. The table of scripts then found the program's handler running twice, now and then. The first guess was that Slurm had reached two machines over 2 s apart, and 125 runs under load did not repeat it.
  A native program showed the cause: Slurm 22.05's `scancel` sends twice whenever another job is pending, 64 times of 64, and the test had two jobs. So signals go to the local task, which marks them as the whole job's. Without one, `srun` passes on those that it can.

## What the first version broke

A model that tried to break it found five regressions in 30 minutes. The worst: a piped input never ended, since a sparing reader waited for a report that only a head's warden made, and no script of the table read a pipe to its end.
The pipe's second writer tore lines, a short input was lost with the first task, other machines merged repeated signals, and `srun` was stopped for writing to a terminal. Each is now a test.

## What is left

From a login machine a pipe is read ahead, and a seek in the output stops the job. Once the first task has been drained, the output passes through `srun` again, and a seek in it stops the job. `scancel --full` reaches `srun` too, which answers SIGTERM by killing the step.
