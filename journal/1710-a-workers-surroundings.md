# A worker's surroundings

**The problem.** With `--host-index` or Slurm each machine has its own command, and so its own variables, `umask` and limits. A worker that went back took those of the machine that it landed on. From the start that changed answers,
and from a checkpoint another stack limit placed the libraries elsewhere.

| Option | Verdict |
|---|---|
| Refuse a job whose machines differ | Slurm and `ssh` give every machine variables of its own, and ranks may rely on them |
| Give all machines the first one's, as a head does | The same for ranks. It would also change jobs in which nothing fails |
| Send each machine's with its beats | A command that rejoins would not know those of a machine that is dead, and nothing would be on disk for `--resume` |
| Let a worker `exec` itself again once its warden has told it | It loses a script's arguments, and the loader has searched by the wrong variables once already |
| Log each command's once, and which command first started each rank or `main` | **Built.** Nodes get them with their plan, and set them between `clone` and `exec` |

Variables that begin with `LOCKCLOCK_` stay the machine's own, since they name its sockets and streams. The losers were reasoned through, and not built.

**Cost.** One more round of the log as `main` or a rank first starts, and one environment in the log for each machine that has ranks. A job with a head logs nothing.

**Not done.** Before any failure, a thread still has its machine's stack limit, and the job stops with the reason if that differs from `main`'s by enough to matter. Signals that a shell ignores are not kept.
