# Finding the output's file behind other programs

`--resume` refused a file that `>` had emptied only if that was the command's own output, or a local `srun`'s. From a login node, or behind `| tee out`, it went on and ended with 0.

| Option | Verdict |
|---|---|
| Refuse whenever the file is hidden, or print all the output again | Lost. Both strike the documented `>>` |
| Keep a copy of hidden output in `--data` | Not built. The file is still wrong at status 0, and a job that pipes gigabytes would fill the disk of its checkpoints |
| Take each nearby file that was empty at the start, and has grown | Lost. That is true of `2> errors` too, which may be emptied |
| Follow the pipe through `/proc` | Chosen for the command's own machine. It is the only way for `gzip` and `grep` |
| Look nearby for a file that holds the first 4 KB of output | Chosen for the rest. It also covers `srun -o`, `ssh host lockclock ... > out` and containers |

Of a pipeline, only the first file counts, so `| tee -a log > screen` may be resumed. A file that the whole script prints to counts only by its contents, since the reader may keep its results elsewhere.

It was a wrong guess that such a file always has some of the output: behind `grep` it may have none. So it must have been seen to be longer, at a checkpoint or once the pipeline has ended after a stop.

A file matches if it has all those lines in order, or ends after some of them, as one does that NFS has not yet written back. So a sibling job's file with the same banner does not, unless its first 4 KB are the same. Files that the program writes itself are left to their own checks.
The name goes with the count of shown bytes, and not into the manifest: the last checkpoint's output is shown after its commit.

**Cost.** With `--data` and a piped output, the command waits for its pipeline to start: for two looks at `/proc`, or up to 2 s if its caller is busy. A search takes at most a hundredth of the time between checkpoints, and up to 2 s at a stop.

**Left.** A file that no machine of the job finds, and one to which a filter first writes after the command has been killed or has failed.
