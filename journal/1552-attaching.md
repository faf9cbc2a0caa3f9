# A job that outlives its command

A job under `restart` survived any of its machines, but not a closed laptop or a login node's reboot.

| Option | |
|---|---|
| A daemon on the command's machine, as `tmux` is | It would serve every mode, but dies with that machine. `nohup` does as much |
| A head that moves to one of the hosts | That is a new single point of failure |
| **No head until one attaches** | Output already has offsets, and waits in the manifest until it is acknowledged. So it is as safe as the checkpoint |

So only jobs with `restart` outlive their command.

The end of a connection used to mean "end". It cannot be told from a crash, so the head now says `Quit`, from the signal's own thread in case its loop waits for a reader. A warden that misses that loses its majority, and gives up.
One whose connection alone is lost is left out of the next incarnation, and exits when it hears so.

A second head could speak on the wardens' own ports, but then the key would be on disk, and those ports are often closed to a laptop. It comes by ssh instead, to a local socket that checks the user.

The wardens' count of shown bytes lags the head's by a message, so the ticket has the head's own. A head that is killed between a write and that note still makes the next repeat one piece.
An attached command's input is never passed on: the job could not tell it from the rest of the first one's.
