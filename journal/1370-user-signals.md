# SIGUSR1 and SIGUSR2

`sbatch --signal=USR1@120` killed `lockclock run` with 138, and the solver saved nothing: 3 runs of 3. Passing the signal on is easy. The difficulty is to give it once, since
Slurm signals every process of a step, a user signals the command, and a script signals the id that `getpid` gave. A second signal often means "quit now".

None of the losing options was built. They were argued.

| Option | Verdict |
|---|---|
| Only the command's copy counts | Lost. A signal to `main`'s process works today |
| A node that has had the signal itself forwards nothing | Lost. It would serve `signalfd` too, but `pkill -USR1 lockclock` reaches nodes and no worker, so the warning would be lost. It also has to wait for a signal that may not come |
| One signal for each burst of a second | Lost. It drops a script's second signal |
| The receiver pairs a direct signal with a forwarded one of the same sender | Chosen. Signals that take one route are never dropped |

lockclock's own processes block both signals and install no handler. A mask is inherited through `exec`, so a node, a warden or `ssh` is safe from its first instruction. A thread's process starts with them blocked too.

The forwarded signal is queued with the first sender's id, and a mark in a word of `siginfo_t` that the kernel carries and leaves 0 in its own. A signal that has been admitted is marked again, since the runtime sends
signals to itself when it defers them.

As first built, the signal was forwarded at once. Reading that again showed a hole: while a duplicate is pending, the kernel merges the next sending into it, and both are dropped. So a forwarded signal waits until none is pending.

A wrong first guess was that forwarding is enough under `restart`. A machine that dies after the warning undoes the program's flag, and Slurm warns only once. So wardens keep each signal until a later checkpoint is whole.

**Left.** A `signalfd` is read without the runtime, and may show both copies. [1460](1460-a-signalfd-shows-a-signal-once.md) mends that.
