# A watched counter

Under `continue` an atomic's change within a section is held back, and a reader that has waited a second has the section cut. So a thread that prints a count of shots can make a holder's death end the job.
The wish was that a load should never cut. Nothing was built, for these reasons.

| Rule | What goes wrong |
|---|---|
| A load gets the value from before the section | The holder sets `x` and loads `y`, while the reader sets `y` and loads `x`. Both find 0, which no native run does. Or the holder sets `x` and writes to a pipe, and the pipe's reader finds the old `x`. And a reader that polls never ends |
| A load gets the new value, and nothing is cut | After a death the reader has seen a ticket that is dealt again, or a flag without its data |
| A load waits for the unlock | A holder that waits for its reader hangs |
| Cut only if the holder waits for the reader | That cannot be told. It may look for a file, or poll while it computes |

The last is the heart of it. Take the case's program, whose holder looks for a file and whose watcher prints the count. Let the watcher also make that file when it sees a count of 1. That program is right, and ends natively.
The two do the same until the count is shown. So a runtime that finishes the second shows the count in the first at some time, and a death after that cannot be undone. Only that time can be chosen.

A longer patience would pass the case and mend nothing, and each real cycle of waits would take that long. What could help is to wait longer while the holder makes no call at all. That needs a sign of life from each worker, and ranks have no timer.
