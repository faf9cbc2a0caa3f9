# 2833. When every copy is lost

**The problem.** Two deaths in one copyset stopped a job, even if its checkpoint lay on a shared disk, or it had done nothing that a second run would notice.

**With `--data`.** The members read the missing shares from the lost machines' folders. Those files never change once written, so no lock is needed. It is the same checkpoint, so the log of files still fits it. If the folders are out of reach the job stops, since to begin again would give up a checkpoint that may come back.

**Without.** Only the last checkpoint's undo log is kept. So the job may begin again only if no log has ever had anything to undo; a record counts unless it is listed as harmless. Output cannot be taken back either. Each manifest has the length and checksum of all that is printed, and the second run is held until it has matched them.

| Option | Verdict |
|---|---|
| Keep every undo log since the start | Old bytes without bound, and other programs have long seen the files. Not built |
| Skip as many bytes as were shown | A program that prints times or races would give a splice of two runs, with no word |
| Keep an older checkpoint on other machines | Twice the memory, and the same trouble with files. A third copy is cheaper |
