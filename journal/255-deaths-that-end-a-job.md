# Two deaths that a job went on after

## A thread that the program needed

Under `--on-failure continue`, a program that ignores what `pthread_join` returns printed a sum without a dead thread's share, and exited with 0.
A line on standard error said that the answer might be wrong, which no script reads.

| Option | Against it |
|---|---|
| exit non-zero after any death | a program that does handle deaths could never succeed |
| look whether the join's result is used | it needs the caller's instructions, and a result can be used without being understood |
| a flag on the command line | whoever gives `continue` would give that too; only the program's author knows |
| the program calls `lockclock_handles_deaths()` (kept) | one line in the programs that do |

The call is a question for the registry, so the decision is made where the death is recorded, and every copy makes the same one. The death still waits for
its round, as it does when the others go on. The coordinator cannot skip that for a program that has not called, since the call may be in the log and not yet applied.
Meanwhile the dead thread's locks are granted again, which is harmless: the others see what they would have if it had been slow to take them.

## A page that nobody had touched yet

Under `stop`, a machine whose threads had all ended could die with pages that it owned. The job went on, perhaps for hours, and stopped at the first touch
([98](98-what-a-lost-page-may-cost.md#in-other-jobs)).

| Option | Against it |
|---|---|
| end the job if the machine ever ran a worker | ranks that wrote only under locks, and have finished, would take the job with them for nothing |
| each home stops the job when it finds a page whose owner is gone | that gets in before the workers' deaths, so the message would no longer name a worker |
| each home reports such a page with its recovery, and the coordinator stops the job after the deaths (kept) | each home walks its owned pages once in an epoch |
