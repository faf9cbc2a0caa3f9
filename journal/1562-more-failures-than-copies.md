# More failures than copies

## The problem

Two deaths together ended the job whenever those machines had each other's copies, though the shares were on a shared disk, or the job could have been run again.

## From the disk

Stopping and resuming by itself would need a head, and would read every share. Instead each monitor lists the folders of `--data` as it votes. A share that no member holds is read by one of those, and sent on like any other.
So only the lost shares are read, and machines that may only be cut off are not waited for.

## From the start

| Option | Verdict |
|---|---|
| Only if nothing was printed or written | Hardly any program qualifies |
| Keep the checkpoint before the last, on other machines | Twice the memory, and its output has the same problem |
| **Keep what commits drop from the undo log, and the output** | Up to 4 MB of each, on every member |

A log that spans several attempts is what a job has whose checkpoints are put off, so undoing needed no new code. Only listed kinds of record are kept: a commit removes the stashes of large files, and with them this way back.

Skipping as many bytes as were shown would join the halves of two different runs. So the bytes are compared, and a difference stops the job. That is found only when the second run prints them.

## What is left

- A majority must survive. Two deaths among three or four machines still end the job, though a head knows that they are dead.
- The newest commit can be known only to machines that died. The others then want the one before, whose files those had removed, and go to the start.
- A program that prints times stops at its first such line. It could go on with a warning, if its user asked for that.
