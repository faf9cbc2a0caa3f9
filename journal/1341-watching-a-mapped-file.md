# 1341. Watching a mapped file

A copy must be written back before the program tells a running child something, and catch up after it hears. That is a pass over the copy for each call on a pipe.
[Entry 1000](1000-an-allowance-for-large-mappings.md) gave the passes a budget, beyond which updates were lost without a word.

| Option | Why not |
|---|---|
| Always a pass | A program that streams 38 MB from `popen` beside a large mapping makes 9,000 of them |
| A stop at any such call | It strikes that same program, whose child knows nothing of the file |
| A stop if a child has the file open | Children inherit the descriptor from most programs |
| A lease on the file, which would hold the child's `open` until the copy is written back | The kernel grants none while the program has its own descriptor |
| Passes over only the written pages | No worker knows which those are: a node's workers store to open pages without a fault |

Now the thread watches the file by `inotify`, and looks at what the children have mapped. Catching up is left out while nobody has written to the file or has it mapped.
The first 8 calls of a burst get a write-back, and all do once another program has been seen at the file. If one is first seen after a write-back was left out, and the file did lack stores, the job stops before it uses any answer.
The numbers decide between the native answer and a stop, and no longer between right and wrong.

`inotify` does not say who has read a file. The first form ignored events if the job had used the file since the last look. Its own catching up then hid every sign of a child that maps the file anew for each turn,
and the job stopped at the ninth. So now a write-back that was left out is made up for before the job does anything else to the file, and the watch is emptied after each pass.

## What is left

- The child has read stale bytes by the time of the stop.
- Anyone's reading counts, so a user who looks at the output during such a stream stops the job too.
- `inotify` sees one machine, and no `mmap` of an inherited descriptor.
