# Lending the output's file

[1373](1373-output-that-stays-a-file.md) left several ranks their socket. One that asked took its branch for a pipe, and one that called `rewind` put its header at the end, both with status 0.

| Option | Verdict |
|---|---|
| All ranks inherit the file | Lost. Their full buffers tore 267 of 80,000 lines |
| A file for each, which is copied | Lost. 302 of 400 lines came out of order |
| Give a rank the file for good when it first asks | Not built. A rank that only calls `ftell` would tear lines, and a second seek could overtake the others' earlier output |
| Keep the socket, and lend the file for one call | Chosen |

The request travels in the socket itself, so all earlier output is dealt with first. The command writes at the offset that the call leaves, and nobody has to count bytes.
A question leaves unfinished lines where they are, and adds their length to its answer. A change writes them out, and ends the keeping of lines, so the file is that of processes which share one descriptor.
If a line has been overtaken by then, the offsets are no longer the native ones, and the job stops. One method in libc's table serves all of a stream's seeks.
That alone was not enough: glibc remembers an offset, and turns the next `tellp` into a seek back to it, over other ranks' lines. So such a stream is made to forget it.

**Cost.** `ftell` and `fstat` of that file wait for the command. After a seek, lines can be torn as they are natively. A rank that checks a failed seek and goes on is stopped where the file cannot be lent, as a threads program is.

**Left.** Under `restart` output is held, over ssh the file is elsewhere, and tags move the offsets. There `fstat` says that it is a socket: to claim a file would stop programs that have a branch for a pipe. No code of ours runs in a child.

## It was undone

An independent test found that it broke ranks that call NumPy's `tofile` or `save` on standard output. NumPy asks for its offset, seeks back to that, and tolerates a failure.
Once the seek worked, each one erased what the other ranks had written: 1,195 of 4,500 bytes were left, with status 0. Where the file could not be lent, the job stopped at its first array.
Native processes that share a descriptor lose output so too, but these jobs had been right. To pass over a seek to the offset last told would have been another guess. `e728e538` has the code.
