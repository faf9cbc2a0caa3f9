# Going back, under review

`--on-failure restart` had passed hundreds of faults when we read its handling of files and calls again, looking only for ways to be wrong.
Each suspicion became a small program, which was run natively and then with a failure at a chosen moment. All but the Fortran one are
scenes of `tests/programs/set_back.c`. Unless the table says otherwise, the job ended with status 0.

| The program | What happened | Now |
|---|---|---|
| waits in `poll` for longer than the time between checkpoints | It hung with no failure at all, since each pause began the timeout again. `epoll_wait`, `sigtimedwait` and futexes had the same code | The time spent is taken off |
| writes 300,000 bytes to a pipe in one call | With no failure, 65,536 came: the request to pause ended the call | That signal waits until the call is over |
| rewinds standard input, which is a file | With no failure, the second pass read nothing | The same, with a warning |
| reads `<(seq 100 999)` | It went back to its start, and the pipe did not: it printed 101 and 102 for 100 and 101 | The job stops |
| copies from an inherited descriptor to another | Before the first checkpoint, nothing had their offsets, and the copy differed | The offsets are in the undo log |
| renames a directory, and puts a symbolic link to another in its place | Undoing followed the link, and **removed a file that the program had never touched** | No link is followed |
| appends to a file that has two names, and removes one | The other name kept the new bytes | The job stops |
| empties a file with `freopen(NULL, ...)` | `/proc/self` was taken for the warden's, so nothing was saved | It is put back |
| maps a file, and later renames or removes it | The file came back as a copy, which the mapping did not know, so `pread` missed a store | A file is renamed back if its new name was free. Otherwise the job stops |
| empties a directory in `/dev/shm` as it reads it | Entries came back in other places, and it saw 146 of 300 | The job stops if the rest of the listing differs |
| opens its input as Fortran does, with `O_CREAT` | The file was "put back" though unchanged. Its time changed, and if it was another user's the job stopped with status 70 | A creation that finds something there records nothing |

The last also made `mkdir` of a directory that exists count as writing to that machine's disk.

Three changes come from reading alone, and have no test. An error such as `ESTALE` from `stat` was recorded as a missing file, which going back would
have removed. A file that is open under a name that has been removed, but has another, now puts a checkpoint off. And a timer that ran out between the look
at pending signals and the look at timers was in neither; six kills of a program that rearms one every 700 µs did not hit that.

## Why the tests had missed them

They vary the moment of the fault, and hardly the program. `unwary` changes files in the ways that the undo log was designed for, and sleeps only with
`nanosleep`. Three of these need no fault, only a call that outlasts a checkpoint or one that nobody had tried. The simulator has no descriptors, and no
names but those that are there from the start.

Most have one cause: the log restores bytes under names, while a program also holds inodes, offsets and the far ends of pipes.

For inherited files we first had the job stop, and changed the new test to expect that. A review found the test weaker for it, so it is back as it was.
Only the offset of a file that the program has used is set back, since others may share one that it has not. What is left is in [LIMITS.md](../docs/reference/LIMITS.md#failures).
