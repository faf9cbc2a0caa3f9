# 1960. A signal waits until the program is ready for it again

Going back undoes a program's handlers along with its answers. The wardens guessed by the signal's number: SIGINT and SIGTERM were given again at once, and killed a program that had outlived them. SIGHUP and SIGUSR1 were dropped where they found no handler, and so were lost.

A signal may come at any time, so it is always right to let one come later. The rule now is that **a signal waits until the program has set its action, and blocked it, as often as it had before going back.** The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| The worker reports each signal that it has outlived | Lost. It says nothing of one that comes while the job goes back, or while `main`'s machine is frozen |
| Log whether there is a handler | Lost. Python installs one for SIGINT as it starts, and the script its own later. The first would raise `KeyboardInterrupt` |
| Count the steps, and log each before it is taken | Lost. It puts a round trip into `sigaction` |
| Count them in the worker's memory, which its warden reads every 50 ms, before it passes a signal on, and at each checkpoint | Chosen. The same place counts the signals that reach the worker directly |

The danger is a count that the program never reaches again. So steps within handlers do not count, nor those after a signal that they may answer, nor any beyond the eighth.

**A wrong first guess** was that the worker could always keep the signal. One that the program ignores at first, as under `nohup`, never reaches it. The warden keeps that one.

## What no rule decides

With `--data`, a checkpoint that has a program's answer to Ctrl-C must not replace the one before, or every `--resume` only finishes that answer. So checkpoints are put off for a guessed time. A handler that sets a flag for
"end after this step" cannot be told from one that sets a flag for "open the log again", and a step may take any time. These were argued in its place.

| Option | Verdict |
|---|---|
| Exempt the last checkpoint | Lost. Ctrl-C and then `kill`, because the tidying is slow, would lose all the work, where today at most an hour more is done again |
| Put them off until as much work has followed the signal as came before it | Lost. A SIGHUP on the second day would stop checkpoints for two days |
| Keep the earlier one beside the later, and resume from it if the program fails | Lost. Whether a failure answers the signal is the same guess, and a wrong one costs days. The undo log would grow without end, and any child or changed input since would refuse that resume |

So the guess stays, and its case is open. It is now made only for a signal that has reached a program which does not ignore it, and never for one that follows SIGTERM.
