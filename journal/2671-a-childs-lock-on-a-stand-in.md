# A child's lock on a stand-in stops the job

**Problem.** A thread's child has an empty file in memory for a file that is open on another machine. A read or a write of that leaves a trace, which stops the job. A lock leaves none: the child got a lock that was held, or was refused a free one.

| Option | Outcome |
|---|---|
| Open the file again by its name | It was built for record locks only. It needs the file on that machine, and the copy has its own offset, so a write could do harm before the stop. Removed |
| Have the parent hold every lock on the stand-in | A try fails without a trace, which is as wrong |
| A filter that kills on the stand-in's number | It misses a duplicate, and strikes a script that puts its own file under that number |
| Carry the call to the owner | Not built. A record lock belongs to the child's process, which is not there |
| A filter with a listener, which looks at the descriptor | Chosen |

The listener is the warden where there is one, since a process can have only one. Otherwise it is the machine's command, which outlives the workers, and leaves `answer-calls` behind for children that outlive it.
Only a child with a stand-in for a file or a directory is watched. Nearly every child on another machine has one for a pipe or a terminal, and nobody locks those.

**Cost.** Such a child's lock calls and its `execve` each wait for the listener. It cannot gain privileges, so the job stops before it runs a setuid program. A record lock by an inherited descriptor, which worked on a shared file system, now stops the job.

**Left.** A child that cannot be watched, as after the program has changed its user. The door admits only the command's user, since whoever is admitted can stop the job.
