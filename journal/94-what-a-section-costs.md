# What a section costs, with an image

## The problem

[The image](86-one-image-for-each-node.md) made saved sections 8 to 17% slower than at `fc1533c`. A profile of four cores with 128
workers was flat but for what the image had added. For each merge the node rebuilt the page twice, compared the two and called `pwrite`.
For each copy the worker called `pread`, and again at its next acquire. And a page that one section used once took fresh memory.

## What was done

| | Commit |
|---|---|
| A merge gives the bytes that it has changed, and looks only at the lines of its diff | `9b03195` |
| A part of the image that is used eight times in a short while is mapped, and needs no system call | the same |
| A worker whose last eight copies were each changed once stops keeping them, and frees a page table with its last page | the same |
| A stray page is sent to the worker as a *glimpse*, and never enters the image | `c692ffa` |
| Posted releases lie on their line until they are wanted, and are committed as one | `9b03195`, `e3ffc9b` |
| The wake thread is used only while the workers that compute leave it a core | `aedafe1` |
| The node reads how much memory is free only as often as that could run out. We could measure no gain from this | `11edbab` |

Mapping alone left `scatter` 14% behind, since each of its sections has a page of its own. That is what glimpses are for.
On eight real machines of four cores, as 32 nodes with 1,024 workers, in turn and without link-time optimisation:

| Thousands of sections/s | `fc1533c` | with the image | with the first five rows |
|---|---|---|---|
| spread `records`, Zipf 0.5 | 69.3; 72.3 | 61.1; 63.9 | 68.7; 75.4 |
| `scatter` | 53.8; 53.6 | 49.7 | 54.9; 53.2 |

Both ends sent 4.44 to 4.46 bytes for each changed byte of `records`, and 5.54 to 5.57 of `scatter`. So the loss is made good there, and no more.
A machine's cores were then 54% in nodes and workers, 16% in its tunnels and 24% idle. Of our share, sending, receiving and polling were 22%,
and futexes 10%. No function of our own reached 2%.

## On one machine it is not made good

Eight nodes on 32 cores, in turn, in thousands of sections a second. The host was disturbed during the first run of `fc1533c`.

| | `fc1533c` | `aedafe1` | Medians | Redis | Open MPI |
|---|---|---|---|---|---|
| `records` | 81; 131; 129; 134 | 117; 118; 138; 120 | -9% | 73; 88; 87; 85 | 92; 97; 93; 92 |
| at Zipf 0.99 | 54; 122; 134; 126 | 107; 104; 113; 108 | -13% | 54; 56; 58; 55 | 35; 32; 36; 33 |
| `scatter` | 45; 85; 88; 88 | 86; 79; 86; 76 | -5% | | |
| `hot` | 7.1; 8.4; 8.7; 8.2 | 7.2; 7.1; 7.5; 6.8 | -14% | 6.7; 6.8; 7.5; 6.8 | |
| spread `records` on four cores | 51; 62; 64; 65 | 61; 61; 63; 60 | -3% | | |
| `scatter` on four cores | 32; 40; 43; 45 | 43; 42; 43; 43 | +2% | | |

Bytes for each section are the same within 0.3%, but at Zipf 0.99, where they grew from 1,126 to 1,154.

With only the first three rows, and before tokens carried their causal past, `records` made 120, 138 and 146 against 126, 134 and 127, and
`hot` 8.0, 7.7 and 7.9 against 8.0, 8.4 and 8.3. So something since has cost about a tenth where a section waits for idle cores to wake, and we
have not found what. The profiles of `hot` before and after are alike. A comparison at `11edbab` settled nothing, since its host's speed doubled
as it went: `hot` made 6.3, 6.5, 7.6 and 7.5, against 6.9, 6.8, 7.8 and 9.3.

## The wake thread

With 16 threads on four cores, `survey --on-failure continue` had that thread spinning for a tenth of the machine's time. On real machines such runs
took from 32 to 53 s, and a first pair of runs promised a gain that the second did not show. Four machines posed by `far_apart`, 1.2 ms apart, were steadier:
23.3, 24.6 and 23.8 s as it was, and 22.0, 22.2 and 21.7 with the rule. The rule then looked back 2 ms. It now looks back 50, so that a busy lock's waiters do not count as computing.

That job still waits for its unlocks, at about 1.8 ms each. [Two hops instead of three](05-rivals-on-the-wire.md) would shorten them, at a price in safety.
Each section also has a signal and two calls of `mprotect`, for the buffer that is cleared between two. Those were 11% of the processor time of the nodes and workers, while they stacked.

## One record, running ahead

One thread took 4.5 µs for a section, and each of 16 threads on four nodes took 18 to 21. The node was the limit: it committed every posted release by itself,
for four threads. Joining them gave 6.9 to 8.0 µs, against 4.2 to 4.6 for a lone thread. Ten separate jobs of one thread, side by side, took 4.3 to 8.3. So much
of what is left comes with busy cores on that machine. Every 64th release also waits for the node. Leaving releases on the line until then gained little or nothing more.

## Splash-3

Four threads on one machine of four cores, as two nodes, at `aedafe1` without link-time optimisation. Seconds, of runs in turn.

| | Native | `fc1533c` | Now | With `--run-ahead` |
|---|---|---|---|---|
| ocean, 4,098 squared | 7.4; 5.1; 5.2 | out of memory | 19.4; 22.4; 26.5 | 21.7; 22.9; 21.7 |
| ocean, 1,026 squared | 0.35; 0.29; 0.25 | 11.6; 10.4; 9.3 | 3.2; 2.7; 3.0 | 3.4; 2.6; 2.7 |
| fmm, 262,144 particles | 2.1; 2.0; 1.9 | over 100 | over 100 | over 100 |
| fmm, 16,384 | 0.09; 0.09; 0.11 | 29.8; 23.9; 25.9 | 45.3; 40.7; 43.6 | 38.2; 33.3; 29.2 |
| barnes, 262,144 bodies | 1.9; 2.1; 2.0 | over 100 | over 100 | over 100 |
| barnes, 16,384 | 0.11; 0.11; 0.10 | over 60 | over 60 | over 60 |

Ocean's residuals equalled the native ones, and so did fmm's positions, to within the last digit printed. **Fmm has become slower**, and we do not know why.

## Not built

`UFFDIO_MOVE` could pass one copy's memory on to the next. In a loop it took 1.3 µs where discarding and copying took 2.5. But it needs Linux 6.8, and leaves page tables behind.
