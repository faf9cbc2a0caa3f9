# A busy node's cores, and a thread for its sends

## The problem

`bench records --nodes 8 --workers 64 --skew 0.5 --on-failure continue` on 32 cores is bound by each node's one thread. Its profile has no peak but `sendmmsg`, and [cutting instructions](460-one-quiet-section.md) had gained nothing.
Its 64 workers wait by yielding, so the scheduler spreads them over all cores, the nodes' too.

## What was tried

Thousands of sections a second, under `release` and once warm, on virtual machines of 32 EPYC cores that ran nothing else, with thin link-time optimisation. Each cell has three runs of 2 or 2.5 s. Each column is another machine, and the third was disturbed.

| | First | Second | Third |
|---|---|---|---|
| `fc1533c`, the first version | 98; 108; 126 | 111; 118; 123 | 112; 122; 134 |
| before, under `auto` | 93; 105; 107 | | |
| before | 88; 96; 97 | 98; 103; 97 | 89; 104; 101 |
| a thread for sends, which yields when idle | 96; 113; 117 | 117; 113; 117 | 107; 99; 120 |
| the same, spinning | 90; 97; 104 | | |
| workers sleep, and do not yield | 86; 89; 87 | | |
| the same, with that thread | 102; 110; 109 | | |
| no thread, but the node bound to one core and its workers to two others | 111; 111; 116 | | |
| both | 124; 126; 128 | 123; 123; 131 | |
| the thread; the node moves its workers off two cores while it is busy, and spins without yielding | | 139; 133; 137 | |
| **the thread; the node keeps to two cores, and workers keep off them only while they wait** | | | 114; 120; 132 |
| the same, but the node may go anywhere | | | 115; 93; 128 |

With the chosen row, `scatter` went from 57, 58 and 62 to 73, 70 and 82.

## Why the fastest lost

A worker whose cores are changed from outside can see that. A program that counts them twice, once to size an array and once to go through it, would be wrong, and a child would keep two cores for life.
So a worker narrows its own set when it begins to wait, and has it back before its program goes on. That costs four system calls for each wait.

## When it is on

Only where a node has four cores, its workers outnumber them and take turns, it is asked for 2,000 locks a second, and few workers wait for a core.

- The first rule allowed one such worker on average, and was on only half of the time: 97, 120 and 120 thousand, and 97, 105 and 116 over ten seconds from a cold start, against the first version's 118, 121 and 113. It now allows two. **That rule has not been timed.** The chosen row had none.
- It first counted all requests, and `stencil` with 48 workers lost 3%. It now counts only acquires.
- `hot`, whose 500 workers sleep, made 14 to 16 thousand either way, so it is off there. With each node and its workers bound to their own four cores, it made 19 to 22 thousand.

So this wins back the first version's rate, under POSIX's rule. The aim of 180,000 is missed: without its sends, a node still takes about 55 µs for a section.
