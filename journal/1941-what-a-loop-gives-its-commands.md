# What a loop gives its commands

[1371](1371-a-returning-command-or-the-next.md) left two wrong answers with `--host-index`: a loop that changes only a file or a pipe, and a command that ends before its job has formed.

## Can it be made not to matter which command has come?

That was the aim, and no way was found. A retry and a loop's next command can be the same to the letter, and differ in how many turns the machine has left.

| Option | Verdict |
|---|---|
| Give a returning machine the surroundings of the job's start | Lost. The loop has overwritten the file |
| Let it rejoin, but run no worker, as `da73aad4` did | Lost. That job is then right, but the machine's third command meets the others' second. To refuse that too strikes anyone who runs a job again after a rejoin, for which that tree needed an option. A lost machine's threads could not move back either |
| Take all variables from the first machine, or demand the same everywhere | Lost. Machines have their own directories, devices and search paths |
| Compare every nearby file that changed between the two commands | Lost in that tree. A rank's own output, or a script's file of process ids, kept a machine out |
| Compare the files that the command *names*, and that were written just before each command | Chosen |

So this is still evidence, and no proof. A name counts if it is in an argument, in the program's constants, in a short text that an argument names, or in a variable that those name. That reaches files anywhere, and leaves a script's logs out.
A loop runs only between two commands, so a file that changes during one stops counting: a waiting command then rejoins after all. A wrong guess costs a rejoin, names the file and the remedy, and leaves the job unharmed.

## A job that never formed

Its machine's next command may be a loop's or a user's correction, and no machine can tell that alone. To stand in for the last command for a minute would fail every correction, and have all machines wait for each other after a common failure.

But the others can tell. After a correction they have the *new* value, or one of their own. In a loop they have the *old* one. So such a command shows them hashes of what it has outgrown, and takes no part until each has answered.
One that has any ends with 70, alone, and its own next command does the same. So the loops fall in step again, and only the job that has lost a command fails.

**Cost.** Each command reads its program's constants and lists its directory, which it gives up after 10 s, and waits 0.1 s for each pipe that is still being written.
One who kills a waiting command, and gives just that machine another value of a variable that all had, must start all once more.

**Left.** A file that nothing names. And before a job has formed, a loop in which each machine has values of its own.
