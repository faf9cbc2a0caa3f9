# What is left of stopping and going back

These were looked at, and were not mended then. Most have been since ([960](960-claims.md), [961](961-what-was-left-of-restart.md)).

| What | Why not |
|---|---|
| A child's writes to a failing disk that nothing names get only a warning | Linux does not say who wrote the pages that were lost. Stopping for any disk's fault was tried, and ended jobs for a stranger's USB stick. Tracing children would need a filter that they keep for life |
| A child that begins to read its input over 10 s after the program's end waits for ever | The input would have to be fed by processes that are left behind at both ends, and would then be taken from whoever reads next in the shell, for every helper that merely inherits it |
| A threads program's child cannot open `/dev/stdout` | The output is a socket, since only that keeps the order of writes and says whose each is. The program gets a duplicate instead, but no code of ours runs in its child |
| With `--data`, the orderly shutdown of one machine stops the job | Its SIGTERM cannot be told from a scheduler's until the others have had time to get theirs. To let it go as a failure would lose the job if that cannot go back, so a checkpoint must come first, and the job must be able to go on from a last one. Nothing is lost as it is |
| `srun` exits with 70 if one machine of a job that has finished was cut off | That task cannot tell whether the others go on, and a 0 from each would hide the failure of all. Not attempted |
| Going back undoes a claim that another job has won in a race | The records of a call that has then failed would have to be withdrawn, but only if no other thread of the job has relied on them, and a failure may come in between. Not attempted |
| Threads that are made after a restart are dealt by their numbers, without regard to those that have moved | It costs only speed |
| A new Raft leader begins the 30 s wait for last copies anew | It only puts off a stop, once for each change of leader, and a shorter wait could end a job that would have gone on |
