# What a resume may take back

The ledger of [entry 2020](2020-the-rest-of-a-cut-section.md) judged each word by itself, and let a change that it could not take back stand in silence. Six cases showed lost data or half a section:
a number dealt twice, a flag without its entry, an initialiser run over saved records.

| Considered, and only the last built | |
|---|---|
| Refuse to resume | All other data in the folder would be lost too |
| Take nothing back, and bar the lock of every cut section | Simplest. But any stop of a job that counts within sections would need a repair |
| Track what follows from each change | A plain read after a post or a barrier leaves no trace |
| Take back all of a rank's open changes or none, and bar its locks if none | **Chosen** |

2020 had rejected barring because it strikes a count that guards nothing. It still does: nothing tells that from a list's length. But a live job stops there too, and the alternative is a wrong answer.
The mark is the one of an exit in mid-section, so a robust mutex or a new `pthread_mutex_init` lifts it. The ledger keeps its size, and its new count lies in padding, so older folders open.

We first let the changes stand at any inner unlock. An existing test has an inner section that writes nothing, so the unlock now looks for writes first.
An update also began with a load, which let another rank's open change stand even if both sections were then lost. It no longer does.

With a bar to fall back on, a rank's initialiser is saved at once under `--data` too. That ends its deadlock.

An exit in a cut section with unsaved writes stops a job with `--data`. Saving the rest would bar the lock for good, where a resume can mostly take the change back.
Under `stop`, an inner section is now saved with the outer one, as on one machine, if that has unsaved writes from before it. We first did so always, but a test holds us to the promise that a whole section is discarded.

## What it costs

All of it is with `--data`. After an atomic in an outer section, each inner unlock makes a publication, until one that has written costs one more atomic. So does an initialiser within a section, twice.

## What is left

The ledger does not hear of a value that is passed on by a pipe or a file, or of a plain read that only those order. Nor does it hear of a handler's load if its rank makes no later unlock, barrier or atomic change.
