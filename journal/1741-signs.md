# 1741. Stores reach a mapped file before any sign

A writable mapping is a copy. It was written back for children and for locks on its own file, so the next program of a pipeline read zeroes, and a killed job's file of progress counted shots that its output lacked.

Now every call that another program can notice is a *sign*, and a write-back comes first. That also covers the ends that nobody can see, such as SIGKILL: what is lost then was followed by no sign, so the files are those of a native run that was killed a little sooner.

No worker knows which pages have been stored to ([1341](1341-watching-a-mapped-file.md)), so each sign costs a pass over the copy. The losing options were argued, and not built.

| Option for large copies | Verdict |
|---|---|
| Always a pass | Lost. A program that writes a million traces beside a mapping of 1 GB would never end |
| Watch the file, and stop if another program reads it while it lacks stores, as for children | Lost. A user who looks at the output would stop the job, and a kill cannot be watched for |
| The kernel's mapping while there is one thread | Lost. It mends nothing for a second thread, and bypasses `restart`'s undo log |
| Have nodes track the pages that are stored to | The right one, and not built. It changes the protocol of pages |
| A budget of a third of the thread's time, with 2 s or eight passes in hand | Chosen. A sign that follows twice as much work as a pass takes always gets one |

A pass first looks for stores, and publishes only if it finds any. It runs none of the duties of a synchronisation, since it may come in the middle of `printf`.
In a strict job output leaves without a `write` of the program's, so there the pass comes as each call that prints begins.

**The cost,** in the worst case: 5,000 writes to a log, each after a store. These are single runs of the `quick` profile on 3 posed machines, with a load of 100 on 32 cores.

| Mapping | Writer | Before | Now |
|---|---|---|---|
| 64 KB | `main`, alone | 0.12 s | 0.38 s |
| 64 KB | a thread | 0.12 s | 16.6 s |
| 64 MB | `main`, alone | 0.17 s | 2.3 s |
| 64 MB | a thread | 0.26 s | 3.3 s |

A small copy has no budget, and each write-back by a thread is a publication and several saved sections.

**Left.** A sign beyond the budget, which has a case in `tests/known_bugs`. And a pass goes by address, with the first 128 bytes last, so a program that polls the bytes themselves may see a flag before its data.
