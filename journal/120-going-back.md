# Going back, from outside the job

**The problem.** A job survived a death only if its program was written for that, and never the death of `main`'s machine.
An ordinary program cannot go on without a thread, so the whole job has to go back to an earlier moment.

## Inside the job, or outside it

The first idea was to go back inside the running job: a new epoch in which every home, token and image returns to a
checkpoint. Every state machine would have needed a second way to recover, while locks, pages and barriers were all being
rewritten. It was not built.

Instead a failure *ends* the job, as it does by default, and a process outside it on each machine, the warden, starts
another. The protocol gained only a worker without a process, which publishes and faults like any other, and a way to begin
with a registry that is not empty. It also follows that an incarnation needs no second copy of its saved writes, so it runs with one.

The price is that all nodes and workers start afresh, and that survivors load their pages from their own warden again.

## Agreeing on the next incarnation

Raft is already here, but its voters are nodes, which die with the incarnation, and a log is more than is needed: there is
one decision for each failure. It is one decree of Paxos among the members of the last incarnation. Three things made it short.

- **A member is one run of one process.** A machine that comes back has forgotten its promises, but it is then somebody else.
  So nothing is kept on disk, and the majority shrinks with the job: five machines can lose three, one after another.
- **There is one message,** which holds the sender's whole state, and is repeated. Nothing is ever resent or acknowledged.
- **A vote says what its sender holds,** and is cast only after its workers are dead. So the decision also settles which
  checkpoint counts, and a failure during a checkpoint or a restart is no special case.

Every warden beats to every other, which is quadratic, and has a thread for each connection. It has since been run on [sixteen machines](127-restart-on-real-machines.md).

## What the tests found

The first storm of faults failed within three or four faults, for each of four programs. A process that had been restored once
could not be restored again: the script by which it had overwritten itself was part of its next checkpoint, and so overwrote the next script.
The job stopped, and said so. A scripted test with one failure had passed.

After that, four programs came through 350 kills, pauses and cuts on six posed machines with their native output and files.

The seeded model of the agreement was wrong twice, and the wardens were not. It took a new job, formed after every machine had
started again, for a second decision. And it expected progress from a majority of an incarnation that only a dead warden had learned of.
It also missed a planted lease that was too long, until its wardens could be paused.
