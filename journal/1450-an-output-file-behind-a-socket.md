# An output file behind a socket

Several ranks, and workers with `--tag-output`, print to a socket, whose credentials say who wrote what. A program that fills in its header only if `fstat` finds a file left it empty, with status 0 ([1373](1373-output-that-stays-a-file.md)).
Only the chosen option was built.

| Option | Verdict |
|---|---|
| A nameless file for each rank | Lost. The lines of one machine are promised in the order written, and separate files have no common order |
| One file for all ranks | Lost. Nothing says who wrote what, so a full `stdio` buffer cuts another rank's line |
| Stop at `fstat` | Lost. Python, libgfortran and `cat` all ask |
| `fstat` finds a file, and the first use of an offset stops the job | Chosen. With tags or several writers an offset has no meaning anyway |

The socket has an abstract name if it leads to a file. So a duplicate is recognised, as is the new socket after a restart, and a program's own socket is not. The name is looked at only when `fstat` has found a socket, or a call has failed.
libgfortran would buffer what it takes for a file, and is told not to.

**Left.** These still see the socket, as they see a pipe under `mpirun`: children, ranks without `liblockclock.so`, `statx`, and an `lseek` of unmarked code that only asks for the offset. Python and Perl make that at their start, so it must be free to fail.
