# Old bytes first

Going back removed the job's new files and then wrote the old ones. If the disk had filled meanwhile, both were gone. It also filled removed files before it cut the grown ones, and so needed more room than the job ever had.

| Option | |
|---|---|
| Keep removed files under hidden names | The job would not get the room that it has freed, and would fail where it natively fits |
| Always write the old files first | A job that merges 20 MB of parts on a disk of 30 MB could not go back |
| Always cut and remove first, after a check of the room | The death of every machine, or a writer that takes the room, still loses both |
| **Check the room, write first if that fits, and otherwise cut first** | Chosen |

The check allocates a file of the size that is lacking, since only that tells of a quota. If it fails, the job stops and has changed nothing.
After that the log may be the only copy of something. So an error that may pass, such as `ENOSPC`, `EDQUOT`, `EIO` or `ESTALE`, keeps the job and its log alive for ten minutes, and the undoing is tried again.

**Left.** A file that the job has overwritten, or has renamed another over, is put back in place. If every machine dies in that moment and the job has no `--data`, it has a mixture. The same holds for all files on a disk that has no room for both.
