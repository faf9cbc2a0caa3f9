# Code that is always cold

## The problem

Where 32 workers share a core, each finds its caches empty when it wakes. [A profile](67-nothing-else-in-a-turn.md#what-is-left) gave the workers' own code 11% of a
machine, with the most in functions that do nearly nothing: they were the first to touch a page of code or data. So what counts is how many pages a section touches.

## Discarding a page while it is warm: no gain

A spread record's page is discarded when its lock next comes to the node, seconds later, with a page table that has long gone cold. 7daaa1a had the worker
discard it at its next acquire instead, and 94fb5c3 took that out again.

| sections/s | as it is | discarded early |
|---|---|---|
| 16 machines, 2,048 workers | 101,300; 101,600; 103,200; 104,500 | 105,300; 102,500; 103,400; 98,700 |
| four cores, 128 workers | 68,800; 68,400; 68,300 | 68,900; 70,600; 65,500 |

## Optimising the program as one unit: kept

The earlier note left link-time optimisation off, having seen 2% for a build of three minutes. That was two runs of each. With eight, in turn, of spread `records` on
four cores with 4 nodes and 128 workers:

| | sections/s: least, mean, most | seconds to build the command and the library, on a busy machine |
|---|---|---|
| 16 code units a crate | 58,500; 61,900; 66,000 | 44, with the other programs |
| one | 62,400; 65,600; 68,800 | 146 |
| one, and thin link-time optimisation | 58,000; 67,900; 72,100 | 146 |
| one, and the full kind (aa57cbb) | 62,800; 70,200; 77,400 | 214 |

Thin optimisation of 16 units gained 1% in six runs. On 16 machines, where packets take more of the time, the full kind gained 3%: 107,000, 102,900, 109,600 and 102,200,
against the runs with early discards above, which it had too.

Most of that build runs on one core. So the tests' own code, and the simulator, are built in the `quick` profile,
while the command that they test is the one that is installed.

## Standing back for a section that sleeps

A node [yields its core](67-nothing-else-in-a-turn.md#what-standing-back-costs) to a section that another node waits for, and went on yielding if that section slept. Now it stops
once its yields have come straight back for 20 µs (bf50910). In that note's test, with a sleep of 0.3 ms, the other workers made 88,200, 89,300 and 84,700 sections a second
instead of 67,500, 71,800 and 70,500. The common lock made about 2,090 instead of 2,170. Packed `records` at Zipf 0.85 on 16 machines stayed level: 126,000, 125,300 and 130,200,
against 132,100, 126,200 and 127,500.

## A regression that was none

Two rentals had suggested that the changes of that note cost 4 to 11% on three workloads. Side by side on 16 machines, they cost nothing:

| sections/s | before them (332cbef) | after (8b094aa) |
|---|---|---|
| `scatter` | 59,700; 60,900; 61,500 | 61,400; 61,100; 60,700 |
| `hot`, 125 workers | 2,700; 2,750; 2,800 | 2,870; 2,730; 2,800 |
| `records` with barriers | 71,700; 72,100; 71,700 | 73,800; 68,300; 74,600 |

Fewer workers are no help either. With 1,024, 1,536 and 2,048 of them, those machines made 93,700 to 100,200, 104,700 to 126,000, and 125,500 to 133,900 sections a second.

## All together

8b094aa and aa57cbb in turn, on an idle machine of 32 cores. That includes [fewer packets](68-packets-that-say-nothing.md) and [silent stores](70-silent-stores.md).

| | before | after |
|---|---|---|
| spread `records` on four cores, sections/s | 42,300; 56,400; 57,400; 58,100 | 57,800; 60,800; 62,600; 64,900 |
| `records`, 8 nodes | 138,700; 134,700; 126,900; 136,400 | 138,200; 152,000; 143,300; 149,400 |
| `hot` | 7,860; 7,740; 7,570; 7,530 | 8,610; 7,960; 7,960; 8,340 |
| `scatter`, 16 nodes | 101,800; 109,100; 116,500; 115,300 | 128,200; 132,300; 128,200; 131,700 |
| `rtm --shots 8`, seconds | 3.96; 3.54; 3.53; 3.38 | 2.70; 2.80; 2.73; 2.89 |
