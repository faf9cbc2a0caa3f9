# 2120. What the earlier checkpoint undoes is kept

A program that has outlived a signal, and fails twice for another reason, is [resumed from before that signal](1961-the-checkpoint-from-before-a-signal.md). A test showed that this silently removed the snapshot which the signal had asked for.

Before the next run, such a job looks just like one that fails in answer to the signal. The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| Never take the earlier checkpoint, or not after SIGUSR1 | Lost. A program that tidies up and fails would lose all its work |
| Wait for a third failure, or try both checkpoints in one command | Lost. One more `--resume` before the cause is mended does the same harm |
| Take the last again if something has changed that the program had looked at | Lost. It is one more guess, and blind to a full disk |
| Let the user choose | Not built, since it needs a new option. It is the only one that is always right |
| Put the removed files back at the job's end | Lost. That would bring back a marker which says that the job was interrupted |
| Say what is forgotten, and copy each file first | Chosen |

**Cost.** Such a resume copies every file that the job has changed since the signal, whole. If they do not fit in `--data` it is refused, and the next takes the last checkpoint.

**Left.** The guess itself, which has a case.
