# What an update of an HDF5 file costs under `restart`

[2560](2560-the-tally.md) has a job that took 1.31 s in 0.4.0, 1.84 s just before the tally, and 2.11 s with it. The guess was that the first rise came from logging readings or locks. **Its cause has not been found.**
That job's program was not kept, so three were written that make 600 updates of 1 MB in an older file of 64 MB, and flush after each. These are `strace -f -c`'s counts for all processes, on three emulated machines.

| 0.4.0, and now | `sendto` | `openat` | `pread64` |
|---|---|---|---|
| C, with the file kept open | 4,407 and 4,426 | 1,420 and 2,044 | 3,360 and 13,347 |
| C, which opens it for each update | 16,014 and 20,844 | 4,242 and 14,860 | 11,387 and 27,474 |
| h5py, with the file kept open | 3,991 and 7,753 | 1,893 and 3,814 | 5,567 and 19,632 |

- With the file kept open, an update sends no more messages than it did. The tally adds one `open`, 16 reads and two writes. That is the second rise.
- Python's imports send as many as they did, about 2,100. So readings are not the cause there.
- Of h5py's further messages, about 3,300 are frames of 64 KB between machines, probably a checkpoint's. The second program had about 6,300 such frames in both builds. So a run of 2 s may be timed with or without them. Why only the new build sent them for h5py is not known.
- A job that opens and locks the file for each update sends about four more messages for each, and reads `fdinfo` 9,341 times where it did 2,276. That is the search for locks, and the likeliest cause if the first job opened its file anew.

Nothing was changed: those searches are part of the proof of going back into a lock's section. The machine was too busy for times to tell 10%.
