# Pipelines under Slurm, and readers that stall

[1250](1250-output-that-waits-in-slurm.md) waited for Slurm's connection only if the task's output was the command's own. Behind `| cat`, about a megabyte was lost with `main`'s machine.

| Option | Verdict |
|---|---|
| Stop with 70 when that machine is lost | Lost, unbuilt. It would end every job behind `tee`, which seldom loses anything |
| Follow the pipes in `/proc`, and wait until each program on the way sleeps with empty pipes | Chosen. The case then misses no line of 200,000 |

Two looks must find the same counts of context switches, since bytes may move on between the looks at two programs. Only a chain of standard inputs that ends at the task's output is followed: a driver may wait for the job's end before it reads.
The same chain says whether Slurm would keep an unfinished line, which mends a prompt behind `tee` under `--unbuffered`.

What a filter keeps in its own buffer cannot be mended: `sort` keeps everything, and nothing outside it can tell that from `grep`, which has dropped it.

If several connections could be this step's, all are now waited for, unless the job's input is unread. That exception is the `srun a | srun b` of 1250. This has no test, since the tests' Slurm lets its descriptors be read.

After SIGTERM, a reader that takes nothing for 2 s is given up. Output is written in steps that a pipe takes whole, so the count that goes to disk is exact, and `--resume` shows the rest once.
