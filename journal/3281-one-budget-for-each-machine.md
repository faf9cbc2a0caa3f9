# One budget for each machine, in which the program comes first

## The problem

The node's gauge, the warden's budget and the plan for going back each guessed from free memory. On machines that were control groups, three jobs that fitted were killed: one that filled 76% of each, one that grew to 61% while its checkpoint was sent, and one of 21% that lost a machine.
The older tests had a fixed `/proc/meminfo`, so they could not see that a spill fills another machine.

## The rules

They are in `restart/budget.rs`, a function of one look at the memory and of the warden's *claim*. The gauge only reads the figures.

| Option | Verdict |
|---|---|
| Give the default mode `stop`'s margin, and nothing else | A node keeps copies of what it has read until it is short. A job that reads a large model would fill every machine with copies, and lose its checkpoint to them |
| Let a full home refuse spills | Needs a message, and a memory of who has refused. A machine that is full of copies is not really full. And the first machine to fill has spilled before the others are full |
| **Two levels: what is wanted, and what is needed** | Built. For checkpoints a node gives up only copies and zeroes, which costs no other machine anything. It spills at `stop`'s margin, and by default only if the program alone is beyond it |

The first two were reasoned through, and not built. Two exceptions keep large jobs' checkpoints. Once `main` has overfilled its machine, what it fills is spread anyway, so that may be hastened to leave the quarter free.
And under a named `restart` the initiator lets nodes spill for checkpoints while half of the machines are half empty.

Under a twentieth, a machine is crowded. First touches wait, for 30 s at most, while the warden gives up its attempt, and then its checkpoint, or under a named `restart` its second copies.
One holder of each share, which all members can work out, never sheds it.

## What the numbers showed

Peaks are of the fullest machine. All but the last column are single runs.

| Job | Before | First try | Built |
|---|---|---|---|
| Fills 780 MB of 1,024 | killed | 875, where `stop` has 880 | |
| Grows while it is sent, on 1,024 MB; on 640 MB | killed | 1,019 | 610 |
| Loses one of five machines, of 2,048 MB; of 640 MB | killed | 1,983; **killed** | 594 |

- **Holding faults was not enough.** The node makes up to 48 MB ready ahead of each worker, on another thread, and that went on during the hold. It no longer does so on a machine that is short. The cancelled attempt's memory also stayed for a second, while the order to abandon it waited behind pieces. A member now frees it as it fails.
- **Shedding on demand was not enough.** A lost machine's threads and pages are spread apart. When the thread fetched its field, a node grew by 45 MB within a tenth of a second, which no margin of a small machine covers. So the plan leaves a fifteenth for the nodes and workers, and twice the size of each share that has moved.
- **The quarter had hidden that `stop`'s margin is too small to spill in, on a small machine.** With the default now at that margin, a `main` that filled 1.9 GB on machines of 1.5 GB was killed, as it was under `stop` in 0.5.0. A node grows by about 45 MB as it begins to spill, and by three times what is on its way, where the margin had 48 MB above the fatal level.
  So the window now shrinks with the margin, and while `main` has no threads its node begins 128 MB above that level. To begin so early in every job would have made equally full machines spill, which finish today. Machines of over 4 GB are not affected.
- **The simulator found a wrong byte** before this was delivered. A checkpoint that was dropped between a draft and its cut took the draft's parcels with it. That bug is now planted.
- **The running size is not measured,** as had been planned. What the nodes held before the failure includes their copies, which in a large job is the whole machine, so no second copy would ever be restored.

## What is left

Holders are still fixed for an incarnation, so one full machine puts every checkpoint off. By default a job that fills between 75% and 94% of one machine has checkpoints only if its part of the copies fits into the rest.
A node at `stop`'s margin still spills to a machine that is short too, as under `stop`. None of this has run on real machines.
