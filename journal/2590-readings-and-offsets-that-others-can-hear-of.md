# Readings and offsets that others can hear of

[2580](2580-an-offset-that-cannot-be-shared.md) and [2583](2583-an-input-needs-a-proof.md) held only for what a worker does and prints itself.

**A child's offset.** Before it starts a child, a worker names its descriptors for files that it has had to open again. The warden adds those that it has of its new command's. That child is watched, and the job stops before it
moves or duplicates one. `kcmp` tells a file that the child has opened by name under the same number. To stop at the child's start would have struck every script with `exec 3>&1`.

**A reading.** Its record waited for up to 40 ms unless the reader printed. To log each before its `open` returns would cost a round for each of Python's modules.
So a thread has it logged before it next synchronises. A rank, a deputy, a strict job's thread and a child have no such moment, and have it logged at once.

These are milliseconds for 1,000 files of a few bytes, in three alternating runs, with a load of 110 to 190 on 32 cores. 0.4.0 is a release build, and does not watch children.

| | 0.4.0 | Logged in time |
|---|---|---|
| A thread that takes a lock after each | 241 to 278 | 1,004 to 1,211 |
| A child's `cat` | 70 to 83 | 487 to 584 |
| That thread with `--data` | 594 to 1,551 | 5,192 to 7,724 |
| That child with `--data` | 192 to 224 | 3,565 to 5,140 |

With `--data` each message of the log is synced, and 4 ms for each file is too much for a child that imports thousands. So there the record still waits, which takes 296 to 801 ms and 181 to 205 ms, and two known bugs remain.
Only a file's first reading in an interval pays.

**What failed: a mapping beyond an input's end.** A record from the trapped `mmap` was to forbid such a file to grow, and the warden was to find the older mappings in the kernel's list at each checkpoint.
But a thread's `mmap` is emulated, and never came by there. And every view has room to grow, so the list had any mapped file reach beyond its end, which would stop a job that maps a growing file anew each time. It was dropped.
