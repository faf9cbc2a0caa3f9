# 1210. Following private mappings after a child

A private mapping for reading is read again after the wait for a child, if its file has changed. To find that out, each wait took each mapping's lock and opened its file. That was slow, and for a locked file it parked a descriptor among the program's numbers.

Now one `statx` by name decides (`crates/preload/src/services/mappings/followed.rs`). It forces a network's file system to ask its server, as `open` did. A time of change is trusted once it is 0.1 s old, or 2 s if it has no fraction or the file is in tmpfs.

## Cost

Single runs on a crowded machine, with two or three nodes on it:

| Program | Not following | Opening each file | Now |
|---|---|---|---|
| 40 children beside 2,000 unchanged mappings | 0.1 to 0.4 s | 4 to 5.5 s | 0.65 s |
| 1,500 children that each make a file, which is then mapped | 2.1 to 3.7 s | 20 s | 5.5 to 8.1 s |
| 200 children that each append to a mapped file of 100 MB | 0.5 s | 3.7 s | 3.9 s |

The second still grows with the square of the number of files. In the third, nothing but a pass tells which bytes have changed.

## What lost

- **An [allowance](1000-an-allowance-for-large-mappings.md) of time.** It would bound all three, but what a mapping shows would depend on the machine's load.
- **Reading every file in tmpfs,** whose times miss a store through a mapping. Where `/tmp` is in memory, the first program would be slow again. So that is done for 16 mappings, of 4 MB in all.
- **Opening a locked file at a high number.** Linux opens at the lowest, and to close that one drops the process's record locks. So a descriptor that is open already is copied.
  If the program has only one for writing, the mapping stays as it is. POSIX allows that, and not the loss of a lock.
