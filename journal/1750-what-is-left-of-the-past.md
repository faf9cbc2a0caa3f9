# What is left of the past

[1361](1361-showing-the-past.md) repeats a job's old answers after going back, since each was once true. An independent test had two programs share shots under `flock`. The job's machine died within its section, the rival did the shot, and the job was told again that it had not been done.

**The rule.** The present is always right, since a native run that was paused would find it. The past is shown only until the job asks for a lock, starts a child, or looks at a changed thing while it may have a claim on a name. A job that had a lock at a checkpoint is shown none.

Names count as locks do. A job looks for `7.done`, claims `7.lock` by `O_EXCL`, and looks again. If the claim failed in the first run and succeeds in the second, the look under it is one that the first run never made, and it was given an old answer.

| Option | Why it lost |
|---|---|
| Always show the present | It is right, and far less code. But a file that is put there for the next job then changes this one's answer at any failure, in the commonest programs |
| Stop wherever an answer differs | Python lists its own folder, which gains logs |
| Mark the looks that the first run made under a lock | The second run may take another way, as above |
| Stop at an owed look after the past has ended | Jobs that share shots by claims would stop at nearly every failure, where the present is right |
| Keep the past across a claim that the first run had won too | The name is free from the undoing until the job takes it again, and a short section of a rival's fits in there |

These were reasoned through, and not built. Ending the past at every claim was built first. A scratch file of `mkstemp`, long removed, then let the next job's `override` in. So a name that the job makes and removes again is followed.

**Polls.** Three looks with sleeps between still make a poll, which is shown the present. That chooses between two native runs, and takes the one that cannot be wrong. The count of 64 is gone. With no limit at all, a spin of 55 s was repeated six times more slowly and stopped its job. So over 1,024 looks in a second, which leave no time for work, make a poll too.

**What is left.** A program that skips a look because of the time of day, and then makes the same one, gets the old answer once.

**Cost.** A worker's first lock or claim after each checkpoint asks its warden, and in a job that has gone back waits for one more round of the log. Files under `/usr` and `/etc` are now logged and hashed as other inputs are.
