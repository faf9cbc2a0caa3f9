# Four things that going back did not know

**A reading, with `--data`.** [2590](2590-readings-and-offsets-that-others-can-hear-of.md) let its record wait for 40 ms, since a sync for each file made a child's `cat` of 1,000 files twenty times slower.

| Option | Verdict |
|---|---|
| Write it, and sync later | A power cut could leave a hole before a whole entry, and a log with a hole counts as damaged |
| Have each member hold it back for its next write | That needs a timer, and care at each commit |
| **Log it twice: at once in memory only, and with the others as before** | Built. A reading that is there twice is judged once, and the disk's rules are as they were |

If every machine is lost within those 40 ms, and the input is edited before `--resume`, the job ends as after a native crash and a second run.

**A mapping beyond an input's end.** 2590 looked for such mappings in the kernel's list, where every view has room to grow. The emulated `mmap` and `mremap` know the length that was asked for, and now tell the warden.
That also hashes what the file had gained between `open` and `mmap`, which a thread's `mmap` had skipped. The record outlasts a checkpoint only while the file is still an input. A rank's `mremap` does not know its offset, and so always counts as reaching beyond the end.

**A child's view of an inode.** To stop at a child's look at a file that came back would strike `cat` and `cp`, which all call `fstat`. So the watcher makes each `stat` and listing itself, and answers those that have such a file.
Only jobs that have gone back over a removal or a fence pay for that.

**A list of all processes.** To show the former id there, the watcher would have to forge its whole entry of `/proc`, and the parents in other processes' entries. That is the half emulation that the contract rules out.
To stop only if the id is in the child's arguments or inputs misses a program that reads `ps` itself. So every listing stops the job, and the test of the arguments is gone.
It is the listing that counts, and not the `open`: `lscpu`, which Devito runs, opens `/proc` only to find files in it. The price is that an unprivileged Python job cannot run `pgrep` after going back, unless its user vouches for that.
