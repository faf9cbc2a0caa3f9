# Whose checkpoint, and what else went back in silence

## `--resume` printed another job's answer

A checkpoint has the program's whole memory, its arguments included. So a job that was resumed with another program, other arguments or another input
ignored them all, and printed the earlier job's answer with status 0. Each file's header had only lockclock's build and two options.

| What can differ | How it is found |
|---|---|
| the program, its arguments, the working directory, options | each file begins with a label that has them by name, so the message can say which |
| standard input, as in `solver < case1` and `solver < case2` | the manifest has the length and checksum of all that had come. What had been *read* would not do, since a program can rewind |
| folders of two runs of one command | each job has a random origin, which those that resume it inherit. Votes carry it, and no incarnation begins from two |
| folders of two jobs that resumed from copies of one | a checkpoint's name has its founder in it, so their shares never match |

A refusal travels in the warden's vote. The simpler way, for the warden to exit, makes each machine print the same line, and leaves the others waiting for a minute
if only one folder is wrong. The environment is left out of the label, since Slurm changes it for every job.

## Builds with no build ID

A thread compared its files with its creator's by build ID, and failing that by the sizes of their segments, which a changed constant leaves alone. Now it hashes the file.
Ranks compared nothing; their nodes now put the program's and the library's builds into the handshake.

## `sigwait`

A thread waits for signals in `main`'s process, by an errand, and no checkpoint is taken during an errand. A request for a pause now interrupts the errand, and the
loop that makes any other sleep again does so for this one. Writing the test found a relative: a wait for *every* signal takes the one that asks for the pause.

## Standard input from a file

It was always a pipe, which Madagascar's programs cannot rewind.

| Option | Against it |
|---|---|
| open the file by name | over ssh, or after a loss, `main`'s machine may not have it |
| a file in memory, from the copy that every warden keeps | the job waits for the whole copy before it starts, and nothing above 256 MB works |
| by name if the length and the time of change agree, and otherwise the copy (kept) | two ways, of ten lines each |

## The cases that the documents called unnoticeable

Most could be noticed. Resource limits and a directory's `fchmod` are now put back. A local service, a System V object, an owner, an extended attribute, a clone, a removed pipe,
a write by name to the job's own output file, another kernel, and an error in reading standard input now stop a job that would have to go back over them.
libc's own sockets for names and for the log are let through, or `getpwuid` would count.

Three are left, in LIMITS.md. One of them could be narrowed: a restored process could be given an offset for `CLOCK_MONOTONIC`. That means standing in for
`clock_gettime` and for every wait with a deadline, in programs whose threads already read different machines' clocks, and was not done.
