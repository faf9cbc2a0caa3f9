# A machine that cannot write its checkpoint

## The problem

A job with `restart` and `--data` outlasted a machine's death, but not its full disk. Often all folders are on one file system, though, and then there is nothing to go on with.

The options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Put the checkpoint off | The undo log is on that disk too, so no file could be changed meanwhile |
| Keep that machine's copy in memory only | A power cut and one more bad disk would lose a checkpoint that is said to have two copies |
| The warden exits | Under Slurm its status fails a step that succeeds, or with 0 hides the failure of all. Three machines lose their witness |
| It falls silent, as when its disk hangs, and first sends each member a note | Chosen |

To the others that is a link which works one way, as the simulator has them. The simulator's wardens have no disk that fails, so only tests on real processes reach the note.
The warden still hears of the next incarnation and of the job's end, so it becomes a spare and exits with the job's status.
By the notes each such warden counts its like, and stops the job at once if they cannot be spared.

## What it costs

One failure timeout, and another at each later restart for as long as the disk stays full, since a spare is taken in again.
