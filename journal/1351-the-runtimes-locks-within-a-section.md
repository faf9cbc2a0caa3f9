# The runtime's locks within a section

A write is saved by the first unlock of any lock that is held, and that includes the runtime's own. So whatever the runtime wrote to the program's memory under one outlived a dead holder, as the array of `initstate` did.
We read the uses of those locks, and ran one section through the rest: it lets libc fill a guarded record and dies, and the record must be as it was.

| Under a lock of the runtime's | Writes the program's memory | Now |
|---|---|---|
| `random` and its kin | yes: the array | written after that unlock |
| streams, the heap, keys, timers, names, descriptors | no, only their own records. Results are stored afterwards | unchanged, and tested |
| `pthread_once`, local statics, constructors | yes, by the program's own code | see below |
| a semaphore's count, an atomic word | yes, and others may have acted on it | unchanged: they cannot be taken back |

The rule is that such a lock saves nothing that libc writes for its caller, and no initialiser that has stored over the section's bytes.

## The generator

| Considered | |
|---|---|
| Discard the state with the section | Leaves the other threads a generator of zeroes |
| Always keep the state in the job's record, and write the array only at `setstate` | A program that copies the array, or puts an old one back, would differ from a native run in every mode |
| Keep it in the record, and copy it from and to the array at each use | **Chosen.** Once a section that may be discarded has stored there, only that thread reads the array |

30 million draws of one thread took 1.37 s of processor time, and 1.22 s with 0.3.1's build. That is one run of each on a loaded machine, and of the `quick` profile for the first.

## Initialisers

A section added an entry to a list, an initialiser added a second, and the thread died. The count was saved as 2, without the first entry.

| Considered | |
|---|---|
| Make every initialiser part of the section around it | Exact, but a local static that is first used under one mutex would make all its users wait for that unlock, and ordinary programs would deadlock with no fault. After a death its destructor would be registered twice |
| The same for one that has read the section's bytes | That is any static that is built from an argument |
| Stop the job if the holder dies | Its locks are granted again before the death is judged ([921](921-a-ranks-threads-and-long-sections.md)) |
| The same for one that has stored over the section's bytes | **Chosen.** Those stores are watched anyway. Its writes are held back, and after a death the next caller runs it again |

Any other initialiser is saved whole when it ends, as if it had run before the section. So one that changes guarded data which the section has not yet written, and relies on that section to complete the change, still outlives it.

A thread that died within a plugin's constructor had left the plugin loaded and unconstructed. Each file now names the worker that is constructing it, and that is cleared among the constructor's own writes.
