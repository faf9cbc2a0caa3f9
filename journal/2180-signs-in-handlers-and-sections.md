# 2180. Signs within sections, and stores that leave no trace

The losing options were argued, and not built.

## A sign within a section that a death would discard

| Option | Verdict |
|---|---|
| Write back at the unlock | Lost. The reader does not wait for that |
| Stop the job if another program reads the file meanwhile | Lost. A user who looks at the output would stop it |
| Write back as `msync` does, and take the bytes back after a death | Chosen |

Taking back had been built for a rare `msync`. A thread that logs in each section spends most of its time in write-backs, so that is where it dies, and three gaps had to be closed.

- A thread that died between its writes to the file and to the twin left bytes that no comparison finds. Its listed bytes are now written whatever the twin says.
- Catching up took those bytes for another program's. It now passes over all that others have listed.
- The lock's next holder could read the file before the death was known. An entry now names its lock, and whoever holds that knows its writer to be dead.

**The cost** is a write-back for each sign that follows a store in such a section. Other programs may see bytes that are later taken back, as they may see such a section's output.

## Another program's mapping

| Option | Verdict |
|---|---|
| No budget | Lost. A million locks beside a mapping of 1 GB would never end |
| `inotify` | Lost. It tells of no store |
| Sync the file, so that the next store to each page changes its time | Lost. It does nothing on `tmpfs`, and writes the job's whole output to the disk |
| Search `/proc/*/maps` once the budget is spent, in a tenth of the time at most | Chosen |

**The cost** is a pass for each lock while another program has the file mapped for writing, even if that never stores. **Left** are other machines, and processes that `/proc` hides.
