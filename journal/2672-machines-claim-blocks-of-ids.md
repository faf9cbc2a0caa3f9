# Machines claim blocks of process ids

**Problem.** Containers that are alike deal the same ids at the same time. A third thread's `waitpid` then took the wrong child.

| Option | Outcome |
|---|---|
| Stop at a wait that names two children | Alone, it would strike any program whose `main` waits for its threads' children in such containers |
| Give the program an alias | Not built. `/proc`, `si_pid` and `kill` in a shell would not know it |
| A child whose id is taken exits, and is started again | Not built. It sends `SIGCHLD`, and another thread's wait for any child can reap it. A child of `posix_spawn` cannot ask either, since its parent stands still |
| Hold the list's lock over the start | Not built. A child may wait to open a named pipe for another that has yet to start |
| Claim ids before they are dealt | Chosen, with the stop behind it |

A machine claims two blocks of 32 ids, and uses up ids until it is in the first. It does so with threads that end at once, which send no signal and leave no zombie. Each start costs one such thread, and a claim costs a lock and another thread.
Among N machines that keep in step, up to 2N ids are wasted for each that is used. That was not timed.

The first version stopped 1 of 20 runs of six threads that start children at once, on a loaded machine. A thread was held up between its last look and its `clone`, while its neighbour passed through another machine's blocks.
Each now holds a `flock` on `/proc/self/ns/pid`, which is one file for just the processes that share ids. The child gives it up at once, so nobody waits for its `exec`. None of 229 runs has stopped since.

Claims cannot be kept for good: one busy machine would come to own all 32,768 ids. So the last 384 are kept.

**Left.** This makes a clash rare, and not impossible. If one happens, a thread that has such a child itself is taken to mean that.
