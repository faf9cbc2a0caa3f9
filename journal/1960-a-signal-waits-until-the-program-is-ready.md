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

**Counting alone was a second wrong guess.** A test of it broke it in three ways, and the rule is narrower now:

| What went wrong | Now |
|---|---|
| A block that depended on the time never came again, and SIGTERM waited for ever | Only a block that still stood counts. A new signal waits only while it would be fatal, and for at most 10 s more than twice the lost time |
| A signal that had been ignored waited for the step that made it fatal | The log says which signals a worker has outlived. One that it had ignored is dropped |
| A step that was not counted left a handled signal fatal | One that has been outlived never kills: it waits for a handler |
