# 1740. Signals that ask for an end

SIGTERM, SIGINT and SIGHUP killed the job at once. A solver that saves its state at a time limit saved nothing, in 10 runs of 10, and stores to its mapped output were lost too.
They now take the route of [SIGUSR1](1370-user-signals.md): lockclock's own processes block them, the command passes them on, and the receiver drops a duplicate.

The difficulty is that the same signals mean "this machine is shutting down", which a job with `restart` or `continue` must outlive. The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| Pass every such signal on | Lost. An orderly shutdown of `main`'s machine would end a job that could have gone back |
| Pass it on only from the first machine's command | Lost. That is `main`'s machine. And under Slurm the others must know not to leave |
| Kill the job at any second signal | Lost. `timeout` sends SIGTERM twice, and a program may count on several SIGHUPs |
| Kill the job some time after the first | Lost. Nobody but the scheduler knows how long a handler may take |
| A signal is the program's if the head has had it, or most machines, or one that the job cannot do without | Chosen. Any other machine leaves after 3 s |

Where commands are apart, their first nodes, or their wardens, tell each other (`crates/node/src/sendings.rs`). That also brings a SIGUSR1 from any one command to `main`.
A machine that is shutting down signals its workers directly too. So its warden takes no part in a checkpoint, or in the program's end, until it knows which case this is.

Three things that had been hidden by the sudden end needed rules of their own:

- Ctrl-C also kills the producer of the input. Its end could overtake the forwarded signal, and a sum of half the input would come out with status 0. So that end waits for the signal.
- It kills the reader of the output too, and the next write would end the job amid the handler. So that output is dropped.
- A program that has no handler flushes before it dies, and would wait for a reader that takes nothing. It gives up after 3 s.

**A wrong first guess** was that `Notice::Changed` tells a launcher that its node has joined, as its comment said. It does not, and every signal then counted as having come before the program.

**A second** was that nodes could carry that word under `restart` too. A program that answers its own copy of the signal at once ends the incarnation, and the nodes with it.
Every warden then took itself to be alone, and left with the last output. For the same reason a head passes a signal on even after the program has ended.

**Left.** A signal to a thread's process alone is dropped, as SIGUSR1 is. A rank whose handler the runtime does not see, such as a script, gets a signal for every process twice, unless that is a Ctrl-C.
