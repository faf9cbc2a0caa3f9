# 2961. A straggler is named only if others wait for it

**The problem.** [On 64 machines](2870-where-the-time-goes-after-bindings.md) with stolen time, eleven lines said that a machine held the job back, while a queue of shots made nobody wait. Two equally starved machines shielded each other, and any share above 60% counted as 100%.

**The choice.** A complaint makes the initiator ask every member for its pace, so a sound job still sends nothing. Say that a machine's workers stand in line for the part *L* of their time. If the others wait for it, they do as much work as it does. If not, they do 1 / (1 - *L*) times as much, however idle they are for other reasons. The line is the geometric mean of the two.

| Option | Verdict |
|---|---|
| The others' idle time | On those 64 machines all were idle for half of the time, waiting for pages and for their own teams |
| Their rate against an earlier one | A machine may be starved from the start, and programs have phases |
| Who waits for whom, from locks and barriers | Exact, but every kind of wait would have to name a machine. Not built |
| Drain, and see whether that helps | Each try restarts the job |

The price: a starved machine that has far less work than the others is named only once it is very slow.

Machines are drained from the slowest up to the first gap in their shares, if the next slowest, less what it loses by taking threads, is a quarter faster. A node's own wait for a core now counts, since a worker that waits for its node wants none.

These rules are tested on computed paces and in the simulator. They have not run on real machines.
