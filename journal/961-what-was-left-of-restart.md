# What was left of stopping and going back

[931](931-what-is-left-of-restart.md) gave these up. Most had a way after all.

**A child's write to a failing disk.** Linux does not say whose pages it has lost, but the files do. A disk whose sync has failed is searched, for up to 10 s, for anything that this user may write and that has changed since the first child began.
A search that cannot be finished stops the job too, unless the disk could not even be listed when the warden began. So a stranger's busy disk can stop root's job, once, and `--resume` goes on.

**A SIGTERM whose sender is gone.** The kernel's connector for process events was built first. It gave the answer to root, but refuses other users, and tells of the whole machine.
A performance event needs no privilege where `perf_event_paranoid` is at most 2, and sees only the job's own. Each thread that starts a child gets one for each processor, in a job with `--data`. That costs 8 KB of locked memory for each, and a copy of each at every `fork` of a child's.
Where it is forbidden, as in many containers, or beyond 16 such threads on a machine, the old guess remains. Then nothing can do better: `kill` run by the script and by an outsider leave the same signal, the same `/proc` and the same counts.

**One machine shuts down.** The last checkpoint is taken at once, since SIGKILL may follow. The initiator then waits 2 s. It stops the job if the command has had the signal, or half of the machines, or as many as there are copies, or only workers.
Otherwise those machines leave, and the job goes back to that checkpoint. With `--host-index` a machine's warden is the user's command, whose SIGTERM is the way to stop the job, so there a shutdown still does.

**`srun`'s status.** A task that is cut off from the job is seldom cut off from the home directory, where the key lies. Without that it still gives 70.

**A child's `/dev/stderr`.** Only ranks and `--tag-output` need to know who wrote each piece. Any other threads program now has pipes.

**A child that reads its input late** was not attempted. It needs a process that is left at each end of the connection, in three ways of starting a job. Nor was [a random layout](854-no-random-layout.md) tried again.

**A name that was looked for in vain** was hidden from as many looks as had failed. That mended its case, and was dropped for the reason that listings are no longer given again: the program may have learnt in another way that the file is there.

**The process id** has no fix. Let a program write `getpid` to a file and keep it in a variable, and let its machine then die. For `kill` of that number to work, some process must have it on the machine where `main` now runs.
Without privilege no id can be chosen, and a stranger may have it there. A new answer from `getpid` would mend the case as it is written, and break each program that has put the old one in a file's name or compares the two to tell whether it is a child.
