# One ending

A threads program's status used to be settled when the process that called `exit` had gone. Only then were the other threads told to flush. By then there was no `main` to print to and no job to
publish in, and a crash counted for nothing. `_exit` in a handler, `quick_exit` and a fatal signal each skipped another part.

Now the thread that ends the program conducts one sequence while the job still runs (`crates/preload/src/process/ending`). Each other thread halts where a handler could run, publishes and flushes.
Then `main` does, the mappings are written back after a round, and only then does the process end. The protocol needed nothing but a question that asks for that round.

- **Threads halt before they flush,** unlike in one process. The sequence takes round trips, in which they would run on among destroyed objects. For that reason libgfortran's destructors are taken
  from the loader, and run when no thread uses a unit any more.
- **The conductor flushes its own files last.** At first it did so before the others had halted, without locks as `exit` does. Their deputies were still writing there, and lines came twice.
- **A pipe or socket is flushed after the job's end,** as before, since its reader may be a halted thread.
- **A thread that does not halt in 2 s** waits for something that a halted one holds. It too flushes after the end.
- **A handler's thread may be in a wait.** That is given up, unless it is a barrier. Then the thread cannot even ask where the others are, and has one of those that it knows stand in.
- **Only `exit` flushes files.** Other threads' files used to be flushed at `_exit` and at a crash too.

A rank leaves the job after the last destructor of any library, by an exit handler that is registered while the loader runs those.

**Cost.** Two round trips for each living thread, one after another, and a round if a file is mapped for writing. A signal that kills a thread now waits until that has left the runtime, as one with a handler does.
A stopped process is waited for 10 s longer.

**Not done: overlapping mappings** agree only after `msync` or `munmap`. Giving each file one range of addresses would mend that, but the range must be reserved before it is known how far the file
will grow, it counts against `--memory`, and threads that map separate slices would come to depend on the first one's descriptor.

**Not done: `ftell(stdout)`** still gives -1 where the job's output is a file. Counting bytes would answer it, but misses those of children and of duplicated descriptors. And programs that ask in order to
learn whether they may seek would then seek, which stops the job. The cure is to hand `main` the file itself.

**Left.** `SIGKILL`, a lost machine and a stop with status 70 still lose the stores to a mapping that were not synced. So does the crash of a thread other than `main` under `continue`, if the program
does not handle deaths. All of those fail the job.
