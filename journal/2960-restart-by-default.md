# 2960. `restart` by default, and what gives way for it

**The problem.** The default waited for every save, and still ended at a death. `restart` may take its place only if whatever finishes under `stop` still finishes.

**The rule.** A job that names no mode gives up going back, until its next checkpoint, wherever `restart` would hold it up. That is the record which a child already causes, so commits and successors know nothing new. One that names `restart` is as it was.

## What the suites found

The threads, OpenMP, libraries, Python and command suites, 837 tests, ran once with the rule for output, input, memory and silence in place. Twelve failed.

| Tests | Cause | Now |
|---|---|---|
| 5 | They are about `stop`: a SIGKILL that ends the job, a refusal that is gone | They get it |
| 4 | A filter that came by `prctl`, or from a thread's creator, was unknown to `restart`. The warden made removals that it forbade, and a worker could not open its line any more | Mended for every such job |
| 1 | In `> log 2>&1`, errors overtook the output, and offsets left them out | Both are one stream, as under `stop` |
| 1 | A handler's `_exit` waited for a stalled reader | The rest is left with a `cat`, and the command says so |
| 1 | A mapping that `stop` loses track of, and stops for | It finishes |

## The options

| For | Chosen | Lost |
|---|---|---|
| Output that someone waits for | An early checkpoint after half a second, within the same 3% | To show it at once: then a job that prints is never protected. To wait the usual 5 s: a script that waits for "ready" crawls |
| A dialogue through pipes | Give up at the first read that finds nothing | A checkpoint for each prompt: 1,000 rounds would take 1,000 |
| Silence | A member stops later. No lease depends on when it does | A longer timeout while barred: leases follow from it, so all would have to change at one moment |
| A node that hangs | Nodes have 60 s, and the warden fails the incarnation after 5 s without its own node's answer | To change the nodes' timeout as they run. So a cut that only they see takes 60 s |
| Memory | The node says when 5% are left, and all drop their shares | To take no checkpoint of a large job: it was small when it took the first |
| The output's file | Lend it for anything but an append, and take it back at the next checkpoint | To keep more in the stand-in only moves its limits. To give the file from the start, and divert writes, repeats output for any call that is missed. To lend it for good loses Fortran and Python at their first `lseek` |

**The simulator** found two things. In an outage a stand-in took the members that it had only just begun to watch for a majority, and stopped. And a machine that was drained in two steps, and was not heard in the second, was taken in again.

**Not covered.** If a machine falls silent just before the job does what cannot be undone, the members below it in the tree never hear of that. They stop after 5 s, and the job ends. That takes over 17 machines.
