# Interrupting an attempt at a checkpoint

## The problem

A large job's attempt takes minutes, and only the program's end stopped one. SIGTERM waited for it until SIGKILL came, a drain waited too, and a crowded machine went on taking pieces until the kernel killed it.

## Two notes

`Cancel` may come from any member, so a crowded one stops taking pieces at once. It names its attempt, since it may overtake orders. Whoever has heard it throws that attempt's pieces away, and fails the order in which it would use them.
Nothing whole is dropped but by the initiator's order: a cancellation can come after the last report, and the commit must then still find every share.

`Hasten` comes from the initiator, on SIGTERM or a drain. A draft leaves the rest unread, and the cut reads that.

## What to do with an attempt that is being sent

| Option | Verdict |
|---|---|
| Always cancel it, and cut anew | The next attempt must send all of it again. One that needs 5 s more of 60 would be lost, and its successor too |
| Always let it finish | That was the bug: 450 MB were on their way, which the program had since cleared |
| Keep the pieces that have arrived as a base for the next | The least is sent, but each sender would have to know what each holder has. Not built |
| **Cancel it if it would be late** | Built. Each sender judges by its own pace, after 2 s. A drain has no deadline, so it lets the attempt finish, since those bytes must cross anyway |

The deadline is 22 s, since up to 32 MB that are on the wire must drain before Slurm's 30 s are over. A job that has done what cannot be undone has none, since the checkpoint before is of no use to it.
With 280 MB on links of 48 Mbit/s the job now stops after 5 to 9 s, at a new checkpoint. Before, it was killed after 30 s, and resumed from its start.

A drain's own checkpoint now has a draft. Its second copies are still sent while the workers stand.
