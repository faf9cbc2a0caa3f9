# Five native outcomes

A case is no bug if some native run gives the same files and output. Each of these is now a test of what the documents say.

| Case | The native run | What the test holds the job to |
|---|---|---|
| Several ranks' output, or tagged output, is a socket | The program under `mpirun`, or through `cat` or a filter that tags. None gives a file | The file has just what the program's branch for a pipe prints |
| `srun` mixes long lines | Any tasks that print the same lines under `srun`, which cuts them at 1 KB | Each task's own file has only whole lines, and no byte is lost through `srun` |
| A task's filter is lost with its buffer | The same pipeline, on a machine that crashes | The job ends with 70. This argument covered only the first command: `--resume` went on and ended with 0, which is [mended](2621-what-only-the-user-knows.md) |
| `--resume` keeps a variable whose name Python computes | The first command, paused and continued. A process keeps its environment | The old value, both before and after the checkpoint, and never a mixture |
| `--resume` goes on in an emptied file that no machine finds | A paused job that appends by `>>`, whose user empties its file. After `>` it would have zeroes in the place of the same lost bytes | The two runs deliver each line once between them, and the second names the byte |

The last is the weakest: the user has lost output, and only a line on standard error says so. But the shell has erased it before lockclock begins, so no refusal could bring it back.
