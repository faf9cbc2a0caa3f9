# Giving a name back

Going back made several passes over each name: it renamed or made the file, filled it, and gave it its mode. A rival that polled a queue's folder took the task between two of those.
The next pass then made it again, or failed. An attempt that was begun again after a death made it again too, since a free name looks the same before and after.

**The rule.** A name that is free when going back begins, and that is to have something, is replaced in all of the duty's records by one in a private directory, a *wing*. The passes and the checks are as they were.
The log has the wing before it is used, so a later attempt goes on in it. After `PutBack`, each thing leaves by one `RENAME_NOREPLACE`. That can be repeated by anyone, since a thing that has left is no longer there.

| Option | Why it lost |
|---|---|
| Publish each file as soon as it is whole | After a death, nothing tells a task that a rival has taken from one that was never put back, short of a round of all wardens for each |
| Keep descriptors, and finish the file wherever it goes | The rival would still read it empty |
| Use the bin | It lies far above, where a quota's border may refuse the rename, and a file made there inherits another folder's striping. Bins are also removed with all that is in them |
| Move names that are in use to the wing too | A reader of a file that the job replaces atomically would find none |

These were reasoned through, and not built.

**Locks.** A new lock file used to be removed last, when all that it guards was back. It is now kept until the wings are empty. If its machine dies just then, it stays, empty.

**Cost.** Three more rounds of the wardens in a going back that has such names, a directory for each folder, and a rename for each name. A job that is killed for good meanwhile leaves those files in the wing.

**What is left.** NFS has no `RENAME_NOREPLACE`, so there a look comes just before a plain rename. Names are used as before in a folder that going back itself moves, that will be closed to the job's user, or in which no directory can be made.
