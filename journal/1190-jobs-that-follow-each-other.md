# Jobs that follow each other

Where each machine has its own command, a script may run many jobs whose commands are the same to the letter. Two things put such scripts out of step, after which
one machine's second job formed with the others' first: a command that ended early, and a rank's script that only its own machine waited for.

## Telling them apart

| Option | Verdict |
|---|---|
| Put the working directory into the job's identity | It misses inputs that a variable or a redirection chooses, and stops jobs that work today, whose machines each have a folder of their own. |
| Compare the environments | They differ between machines and logins in ways that no list can name. |
| Have the job remember each slot's directory, and refuse another | The refused machine runs on through its loop, and may yet meet the others in the wrong turn. |
| Count each task's commands | Taken, under Slurm. |

The count is per task and job name, in a small file under `/tmp/lockclock-steps-UID`. A command that is itself the task, as in `srun lockclock run`, makes none. The count is part of the identity, and
its last bit chooses between two sets of ports. So a command whose predecessor left early can knock at that job's ports, and wait until it has ended everywhere. With `--port` it cannot, and fails instead.

The cost is that a task cannot rejoin its job by running the command again, which was promised only for `--host-index`. There that promise rules the count out, and the
bug stayed until [1371](1371-a-returning-command-or-the-next.md). A script that skips a command on one machine is still out of step, and a container with a fresh `/tmp` for each command counts nothing.

## Waiting for scripts

A node that has a script tells every other from the job's end on, five times a second, and then tells how it has ended. A node stays while it hears of one, and takes it for lost after three failure timeouts and 10 s.
A job without scripts sends nothing more. Going through one node would send less, but every job's end would then depend on that node.

The first word goes out before the node acknowledges the job's end. If that packet is lost, a machine may leave before the second, as all did before.
