# Ordered stores that outlive their writers

Stores were never ordered with `continue` or `--data`, for two reasons. Both are gone.

| Obstacle | Now |
|---|---|
| A writer that died would hold the others for ever, and keep its pages | Its hold [ends with it](950-holds-that-end-with-their-worker.md). Its node takes its pages back at its exit, and a new epoch's arbiter knows only those of living nodes |
| A showing saves a section in parts | The order is left off from the outermost lock to the last unlock, as it [already was in a rank](922-release-stores-between-ranks.md). Where it cannot be, as under the lock of an atomic's word, a showing holds the bytes back, and saves none |

So those jobs choose as all others do: by `--consistency release`, by a loop that polls, or by `LOCKCLOCK_STORES`. Jobs that use only locks and barriers under `auto` are as they were.

## What it costs

A program that polls is slower there, as it is in the other modes. That was not measured. A worker that is stopped keeps the pages that it has written from other writers, until it goes on or dies.

## What is left

| A release store can still overtake its data | Why |
|---|---|
| within a section, in a rank or with `continue` | To hold back all that a section has written at each tick would make any reader of those bytes wait for its unlock, and programs that work today would deadlock |
| if its worker dies as it shows it | A showing is not logged as a whole. The contract lets a dead worker's unpublished writes be seen or not |
| under `auto`, if no loop polls | Such a program has the same instructions as one with plain stores alone. To order all of them is to have pages take turns between their writers, which `auto` exists to avoid |
