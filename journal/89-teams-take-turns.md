# Teams that share cores take turns

## The problem

Where every unlock waits for its second copy, a thread is idle for most of its stacking, and the advice is to run several threads to
a core. With four, `survey --on-failure continue` on 16 machines still left 31% of the processors idle. The four teams of a machine
had equal shares, so they finished their steps together, and then all waited for the network together.

## Options

256 shots, 256 threads, one binary, one rental, one run each. The priorities were set from outside.

| Niceness of a machine's four teams | Seconds |
|---|---|
| all 10 | 122 |
| 10, 13, 16, 19 | 103 |
| 1, 7, 13, 19 | 98 |

The last would let the first team compete with its node, whose silence looks like a failure. The second was built: when a node seats a
team, and those that it seated before already fill its cores, the team stands back by three for each such turn. Workers that are in no
team are left alone, since a lock's holder that stood back would hold up its whole line.

A process without privilege cannot have its priority back, so the order is fixed. The last team does fewer shots, which suits a queue and
costs a program with equal shares nothing in all.

## Gangs

A later trace showed that the four teams still stepped together for 8 s and stacked together for 8 s. So we built a gang scheduler (`051b8e9`). After each barrier one member
of a team slept for as long as earlier teams used half of the cores' time.

On 8 real machines, 128 shots took 93.4 s with it and 93.5 s with the priorities. A lone team often failed to use half of the cores, since those hosts take a virtual core away for
milliseconds, and that stops all four members. Four teams that share the cores fill each other's gaps. Letting the running team spin at its barriers (`e7d65af`) took 141 s, though
the hosts had grown slower by then and we stopped before its rival had run. Both were removed.
