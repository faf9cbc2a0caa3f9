# Where a busy lock's time goes

The programs are `benchmarks/habits.c` and `chores.c`. Limits come from `section_limits.py`: a token moves in one hop with all that its section needs, and a turn takes 0.1 ms. All builds were `quick`, and every answer was right.

## On 64 real machines

They had four cores each, and were 4.6 ms apart, on crowded hosts. Each job ran once, for 10 to 20 s, with 256 threads, or 500 for `tape` and `mail`. The build was `d727a053e`.

| Sections a second | Limit; at 3 ms | 0.5.0 | Now | `continue` | Wait, median and slowest 1%, ms | Held, mean, ms | Waits for pages: awaited; quiet |
|---|---|---|---|---|---|---|---|
| `rain` | 42,000; 63,000 | 5,110 | **17,200** | 14,900 | 3.0; 75 | 6.1 | 0.25; 1.04 |
| `tape` | 5,800; 6,800 | 103 | **1,660** | 857 | 1.8; 3,700 | 0.17 | 0.01 |
| `stock` | 4,400; 6,700 | 104 | **1,330** | 781 | 7.2; 5,700 | 14 | 0.12; 0.90 |
| `tiles` | 52,000; 79,000 | | 6,940 | | 3.9; 126 | 23 | 2.1; 4.2 |
| `mail` | 5,800; 6,800 | | 1,280 | | 2.3; 3,700 | 0.26 | 0.01 |
| `bank` | 22,000; 34,000 | | 9,050 | | 9.3; 1,800 | 31 | 0.41; 0.54 |

So they take 2.4 to 7.5 times their limits, and **all miss twice the limit.** A quieter rental, 2.7 ms apart, gave 0.5.0 9,500, 273, 171, 3,130, 752 and 4,160, in that order.
These jobs have one phase, which all threads end by the clock. Its tail, from the deadline to the last thread, was 0.3 to 1.4 s, and 3 s for `bank`: the queues of the busiest locks drain.

| | The median machine's cores: user, kernel, idle, stolen, % | The most stolen | Threads' time: waiting for locks, holding them | Wire bytes a section; 0.5.0 |
|---|---|---|---|---|
| `rain` | 10, 27, 52, 11 | 59% | 52%, 41% | 2,700; 3,100 |
| `tape` | 1, 2, 95, 1 | 28% | 97%, under 1% | **14,500; 9,300** |
| `stock` | 2, 7, 84, 5 | 45% | about 90%, 5% | 10,600; 19,900 |

Most of `rain`'s processor time is its node's spinning. No machine sent over 24 MB/s, and nothing was on disk.

**A loss at the peak.** One machine lost power about 30 s into 45 s of `rain`. The job went back 14.6 s, went on with 63, and gave the right answer. It kept 340,000 sections, 43% of what its pace would have given.

## On emulated machines

`section_costs.py` with `--nodes 16 --link 20ms`, for 15 s, three jobs at once on a quiet host of 32 cores, in turn with 0.5.0. The build, `0d817e9f7`, had no [sealed pages](3421-sealed-pages.md) yet.

| Sections a second | Limit | 0.5.0 | Then | `continue`: 0.5.0 | Then |
|---|---|---|---|---|---|
| `rain` | 2,600 | 319; 339; 323 | 1,110; 1,225; 1,090 | 332; 309; 330 | 776; 692; 653 |
| `tape` | 2,400 | 58; 58; 56 | 930; 895; 861 | 54; 55; 47 | 591; 577; 564 |
| `stock` | 1,100 | 95; 102; 84 | 252; 234; 236 | 67; 72; 68 | 100; 100; 97 |
| `tiles` | 3,100 | 323; 336; 335 | 547; 537; 538 | 287; 272; 290 | 338; 339; 323 |
| `mail` | 2,400 | 206; 203; 206 | 1,193; 1,121; 1,106 | 97; 107; 103 | 553; 547; 540 |
| `bank` | 3,100 | 911; 927; 976 | 1,281; 1,250; 1,268 | 413; 395; 411 | 398; 403; 398 |

**`rain` and `tape` miss half their limits.** With sealed pages, as `52d20dc41` and on a disturbed host, `rain` made 1,039, 1,021 and 1,139, `tape` 816, 775 and 783, and `stock` 588, 579 and 614, which is over 40% of its limit.

| In the same runs; wire bytes are within 3% but for the first row, which fell 5% | 0.5.0 | Then |
|---|---|---|
| `records --nodes 8 --skew 0.5`, `continue`, thousands a second | 157; 145; 144 | 151; 140; 131 |
| `records --nodes 8 --skew 0.99` | 110; 112; 115 | 112; 111; 101 |
| `scatter --nodes 8 --skew 0.5`, `continue` | 83; 93; 107 | 81; 84; 75 |
| `scatter --nodes 8 --locks 8` | 29.8; 27.8; 29.2 | 29.2; 27.3; 23.8 |
| `survey --threads 16 --shots 16 --steps 400` on four nodes, s | 5.1; 5.4; 5.4 | 4.7; 5.0; 6.1 |

`scatter`'s medians lost 12% and 6%. A set a little earlier gave the first 62, 73, 86 and then 81, 83, 80, so these runs cannot show a loss of 5%, nor exclude one.
A last set, with sealed pages, says nothing of speed: on that disturbed host 0.5.0 itself varied up to fivefold. Its bytes were level but for `scatter --locks 8`, whose bytes follow its pace: 3,794, 3,971 and 5,356, and then 5,053, 4,914 and 5,609.

## What stands in the way

- **`rain`: first uses.** Its busiest lock makes 325 sections a second, one in 3.1 ms, of which a hop is 2.3. Three quarters of awaited waits are for pages that the node has never had, and each of 64 nodes must meet each page.
- **`tape` and `mail`: the turn.** They no longer wait for pages. A section takes 0.6 ms, of which its share of the hop is 0.08 and its holder 0.17. The rest is the hand-over, which [wakes halted cores](3402-waking-halted-cores.md), and the checkpoints' pauses.
  Under `continue` an unlock waits for its save, so a visit has 8 turns and not 29. Every node is sent every entry, 11,000 bytes a section, and that grows with the machines.
- **`stock`: nesting.** A hub makes 39 sections a second, so each takes 25 ms or eleven hops. It is held while its holder queues for the next depot, and a quiet section waits 0.9 times for a page and 0.4 times at its unlock.
- **`tiles`: pointers.** Its section follows two pointers to its counts and three rows, and waits four times, one after another. Three of those are first uses, which no lock's history foretells.
