# Files, input and output, when the job goes back

**The problem.** What is done again must not be seen twice, and what was read must be there to read again.

## Files

Holding writes back until their checkpoint would need a file system of our own, since programs read what they have written. So
writes go through, and an undo log is kept by every member before each is made.

The log holds **states, not operations**: what was under a name, and the bytes that are about to be lost. An operation may
have been logged and never made, and an undo may itself be cut short by a failure; with states, neither matters. Appending
costs one record for each file between two checkpoints. Every write still asks its warden, which checks its lease.

A file on a machine's own disk dies with it. The checkpoint lists such files, so that the job stops and does not end well with
half its output gone. What another program did cannot be seen at all, so starting one forbids going back until the next checkpoint.

Trapping only the program's thread was a wrong guess. Deputies call libc on the program's streams, and so does the first thread
when it flushes them at the end. Their calls are now trapped too, for this alone.

## Output

All output goes to the conductor as it is written, so that its order is the usual one, and is shown when every member has the
checkpoint that covers it. The program's end is a checkpoint too.

Showing bytes and recording that they were shown cannot be one step. Where one command started the job, it drops what it has
seen, by offset, and output comes exactly once. Where each machine has its own command there is nobody to do that. Showing comes first, since
output that comes twice with a warning is better than output that is lost.

## Input

Standard input is read ahead, and every member keeps it. If its source is lost before its end, closing `main`'s pipe would look
like the end of the input, and give a wrong answer. So a worker tells its warden before it reads, and the job is stopped if it then waits in vain.
