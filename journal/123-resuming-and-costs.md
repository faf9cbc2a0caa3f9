# Resuming from disk, and what checkpoints cost

**The problem.** After every machine has stopped, the folders may disagree: some have a commit that others lack, and one
may be from a machine that was dropped long before.

## Resuming is a restart

No new protocol was needed. The wardens read their folders, form a first incarnation, and at once vote it dead, each with what it
has read. The usual choice of a successor does the rest: it finds the checkpoint, deals its shares to whatever machines there now
are, and makes good a copy that was damaged.

One thing differs. The latest checkpoint is not always the right one: a dropped machine may have had a commit that the others then went
back behind, undoing its files. So a folder also names the last incarnation that its machine was in, which counts first.

Each share is written whole. A log of differences would write less, but needs compacting, and was not built.
