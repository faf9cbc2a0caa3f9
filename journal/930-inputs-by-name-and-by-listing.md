# Inputs, by name and by listing

[852](852-what-others-change.md) let an input pass on weak evidence: 64 samples, or the fact that the job had made any link or run any child. It did not look at folders at all.

**The rule.** What the job reads again must be known to be the same, or to have been changed by the job itself, thing by thing.

| Thing | Is the same if | Is the job's if |
|---|---|---|
| a file that was opened, or was open at the checkpoint | its time is, or a hash of all of it | its name is in the log, or its time is a child's |
| each link on the way to it | it says the same. Otherwise the file that the name now leads to must be the same | likewise, by the link's own name and time |
| a folder that was listed | nothing has been added. Otherwise it is made to look so | likewise, entry by entry |

**Hashing.** A file of up to 32 MB is hashed as it is opened, 128 MB between two checkpoints. Others, up to 4 GB, are hashed by a thread that rests three quarters of the time. A warden remembers its hashes.
A file that is not hashed yet must keep its time, so a large model that is touched now stops a job that goes back, where samples had let it pass. Nothing cheaper tells that from a local edit.

**Folders** (since removed: see [970](970-a-listing-shows-what-is-there.md)). Stopping for a new entry would stop most Python programs, which list their own folder. So the listing is given again as it was, which is right for a program that lists its inputs once, and harmless for Python.
It would be wrong for one that knows of the new files in another way, as when it waits for `done` and then lists. So a worker's fifth listing of a folder ends the pretence, and so does a look at any file that is newer than the listing.
A job that is resumed sees everything, since its user may have added a missing file on purpose.

**Cost.** Inputs are read twice. The start of each listing asks the warden, which lists the folder too the first four times. While anything is left out, each `stat` asks it as well. A checkpoint takes one more round if large inputs are open.

**Not done: a file that was looked for in vain.** It could be hidden in the same way. But such a file is far more often a message, such as `stop` or a lock's release, than an optional input, and programs look for those only once too.
Hiding it would have them wait again, or miss a deadline that has passed meanwhile. Stopping would fail them all. The case stays in `tests/known_bugs`.
