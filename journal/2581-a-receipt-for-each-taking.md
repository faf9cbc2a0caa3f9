# A receipt for each removal and rename

[2101](2101-a-way-through-the-bin.md) told the job's `unlink` from a rival's by a turnstile, which showed only that the call had been begun. Three holes were left: a rival within the call, a folder with no bin, and a rival's rename to the job's own new name.
In each, doubt passed for success, and a task was done twice. With `noatime` the turnstile did not work, and a watcher waited for ever for `IN_DELETE`.

| Option | Why it lost |
|---|---|
| Make every `unlink` a rename into the bin | It is the only step that proves itself, and never stops a job. But no watcher on any disk would see a removal again, with no failure at all |
| Do that unless `/proc` shows a watcher | A scan for each call is far dearer than the call, a cached one misses a watcher that has just begun, and neither sees other users |
| Rename first, and then unlink a whiteout or a link under the old name | A rival's `unlink` of that succeeds too |
| Compare the file's time of change with the turnstile's | It narrows the doubt to microseconds, and proves nothing |
| Keep the worker's call, and stop if it was begun and has no outcome | Every failure kills all workers, so a job that is alone would stop for another machine's death |

These were reasoned through. Only `unlink` and `rmdir` give that event, and neither leaves a trace of its success that outlives the caller. So some doubt must stay, or the event must go.

**The choice.** The warden makes the call. It outlives its workers and other machines, so it nearly always knows the outcome, and says so when the job goes back.
For its own loss there is a *receipt* in its bin: a link that is made just before the call, and renamed just after. Going back first tries to make a folder of that name, which either keeps the call from ever being begun, or shows how far it has come.
If it was begun, the name is gone and the warden is lost, the job stops. The file is held open meanwhile, so that freeing a large one is not part of that time.

On a local disk, a machine that is really lost takes the files with it anyway. So this stop needs a warden that is killed, or a power cut, between those two steps.
On a file server, where machines are really lost, an older file is still renamed to its receipt, which leaves no doubt. A watcher there sees only its own machine's calls in any case. An `rmdir` or a `rename` has a doubt of three requests.

**What it costs.** A job that is alone can now stop in that moment. A job that did nothing but remove older files went on after 40 kills of its warden out of 40, and after 25 of its node. A rename of an older file never did. The worker's last two messages for each such call are gone, as are turnstiles.
A removed file still comes back as a copy. To keep it in the bin until the checkpoint would keep its inode, but also hold on to room that the program believes it has freed. So `getdents64` is renumbered as `stat` is.
