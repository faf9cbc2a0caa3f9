# What may remove a checkpoint

Every ending but SIGTERM used to be committed as the program's end, which removes the last checkpoint from `--data`. A shortage of memory thus erased a week's work. Endings are now of three kinds.

| Ending | Output since the checkpoint | The checkpoint |
|---|---|---|
| an exit with 0 | shown | removed, once the job's files are synced |
| another exit, or a crash | shown, since it may say what went wrong | kept, as the `fallback` of the end's manifest |
| a stop by lockclock, SIGTERM, SIGHUP, SIGXCPU and the like | void, and comes with `--resume` | kept, and nothing is committed |

Showing a failure's output without a commit would have been simpler, but a machine lost in that moment would have had it shown twice.

**Saying "resume" truthfully.** All records of the undo log pass through the initiator. It closes the log before it looks for something irreversible, so no worker can make the advice false afterwards.

**The program must not see the signal.** A handler that sets a flag, or a `system` that returns 15, would be saved in the last checkpoint, and the resumed job would follow that course.
So a SIGTERM from outside is kept from handlers. Children cannot be shielded without changing what `kill` does to them, so a worker whose child has failed around the signal refuses to be saved.

**Cost.** A job that cannot take its last checkpoint now tries for 10 s before it stops. A program that fails keeps its checkpoint on disk. `--resume` after a failure runs it again from there, where it only repeated the status.
