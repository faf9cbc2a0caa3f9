# Looking for the lost tenth

## The problem

On one machine, saved sections had [become slower](94-what-a-section-costs.md) than at `fc1533c`, for no known reason. On 256 nodes they sent 4.68 bytes for each
that they changed, where the aim is 4.5.

The suspects were wrong. Counted over a run, a section of `records` makes one call of `ioctl` fewer than before, as many of `madvise`, and none of `mprotect`. `Token::note_dirty` is
0.2 µs of a node's 56. What follows is on 32 cores as eight nodes, unless it says otherwise. Hosts differ up to twofold, so compare only within a table.

## A busy lock's next holder had gone back to sleep

The next two waiters were woken ahead of their turns, and spun for 200 µs. A section of `hot` took about 170. So the spin mostly failed, and a spin that fails is tried less
often. **About two grants in three found their worker asleep.** Such a section took 120 to 140 µs at the median, where one took 33 if waiters stayed awake. Any small cost tips more spins over.

`c124312` has these as switches. Thousands of sections a second, without link-time optimisation:

| | `hot` |
|---|---|
| `fc1533c` | 4.8 to 6.5, in six runs |
| as it was | 5.4; 5.7; 5.9 |
| spin for 1 ms | 6.1; 5.8; 6.0 |
| yield for 1 ms | 10.5; 10.8; 8.9 |
| and wake four ahead | 10.3; 11.0; 10.3 |
| and read the copies while waiting | 12.1; 11.8; 11.0 |
| the same, but spin | 3.2; 3.1; 3.1 |
| yield, and wake 32 ahead | 6.0; 6.2; 5.9 |

[An earlier try](07-waking.md) of the longer spin had failed too. The slowest sections then take just as long as the spin, so we take it that a spinner sits on the holder's core.
The wake thread did the same, and now yields as well (`22bfc2a`). Removing that thread changed nothing for `hot`, and cost `records` with 256 workers 13 to 22%, so it stays.

## `records` is bound by its nodes, and their cost has no peak

All eight nodes are busy all the time. In one pair of profiles, a section cost them this many µs:

| | `fc1533c` | with `aa42ac1` and `b3a4f95` |
|---|---|---|
| sending 3.5 datagrams | 24.8 | 23.1 |
| other system calls | 9.5 | 11.7 |
| their own code | 41.0 | 48.5 |

In another pair their own code took 50.2 and 50.9. Nearly every function is a little dearer, also those that have not changed. A section runs about 72,000 instructions in the protocol, and only copying is above 4% of them.

| Tried | Result |
|---|---|
| A node that spins reads its socket without `epoll` (`aa42ac1`) | Kept. A datagram between six test processes took 5.5 µs instead of 5.9. `records` gained in six pairs of nine. |
| A merge does not look for changed values where no worker writes (`b3a4f95`) | Kept. That was 0.6 µs of the profile. |
| AVX2, for processors without AVX-512 (`3af1445`) | Kept. On such a host, comparing pages was a quarter of a biased section. Not timed alone. |
| Masks that keep their count, and fewer passes over a diff's layers | 0.7% fewer instructions. Not committed. |
| Waiting workers pause between yields, for the sake of the core's other hardware thread | No difference. Not committed. |
| A thread for the sends | Mostly about half the rate, on a host that was badly overloaded. Not tried on a quiet one, and not committed. |
| A connected socket for each peer | 7% less for a datagram in the test processes, and 1 to 44% more sections on that overloaded host. Not committed: it changes the ports that packets come from. It is the next thing to try. |

## Bytes and packets on 256 nodes

The counts of that run showed about 6.4 datagrams for a section, of which five are needed. We drove 256 of the real links with made-up sections, at its rate and at half.
Each pair of nodes then speaks so seldom that the waits of [acknowledgements](15-lazy-acknowledgements.md) and of [paths](08-detours.md), chosen for fewer machines, often run out.

| Packets for each section | bare acknowledgements | pings and their answers |
|---|---|---|
| 255,000 sections a second, before | 0.27 | 0.42 |
| after | 0.15 | 0.05 |
| 127,000, before | 0.56 | 1.16 |
| after | 0.23 | 0.39 |

Both waits now grow with the job (`a495de7`). The price is paid only there: on 64 machines a stalled path is pinged after 96 ms instead of 40, and among 256 nodes a
lone lost packet is sent again after 434 ms instead of 250. Jobs of up to 26 machines and 133 nodes are as they were.

In the same commit a lock's name shrank from seven bytes to five, and a message leaves out the first bytes that it shares with the one before.
That was 20 bytes a section on eight nodes. With the packets it should be about 50 of the 58 that 256 nodes have to lose, but that is a calculation.

## All together

Release builds, five runs in turn, in thousands of sections a second. The host was disturbed during the first.

| | `fc1533c` | `f0ceaac` | Medians | Bytes a section | Redis | Open MPI |
|---|---|---|---|---|---|---|
| `records` | 124; 134; 153; 141; 140 | 122; 131; 129; 137; 135 | **-6%** | 1,175 to 1,155 | 33; 89; 93; 92; 74 | 91; 91; 102; 93; 92 |
| at Zipf 0.99 | 70; 122; 124; 146; 140 | 92; 96; 122; 132; 120 | -3% | 1,131 to 1,135 | 41; 58; 63; 55; 52 | |
| `scatter` | 47; 94; 92; 99; 104 | 71; 74; 85; 87; 88 | **-9%** | 1,497 to 1,487 | | |
| `hot` | 7.2; 8.4; 8.4; 8.8; 8.5 | 17.9; 20.1; 22.4; 21.9; 22.3 | 2.6 times | 46 to 48 | 6.8; 7.2; 7.4; 6.9; 6.7 | |

So `records` and `scatter` are still behind where the nodes are the limit. On three machines of four cores, each by itself with four nodes and 128 workers, the workers' time counts too.
There spread `records` made 0.83 to 1.19 times the old rate in six pairs, and `scatter` 1.22, 1.27 and 1.50 times.

## One record, running ahead

Every 64th release waited while the node read all 64. The node now reads them in batches of 32 as the worker goes on, and every 256th waits (`7cbd7b4`).
In the runs above, `one_record --own 1` took 3.0 to 3.5 µs with one thread. The slowest of 16 threads took 5.1 to 6.7, and their mean processor time was 4.3 to 5.6. So the aim of 5 is still missed.
What is left is the worker's own code, with no peak, which runs about 1.5 times slower when 20 of that machine's cores are busy. The same program without lockclock also slows down there.

## Splash-3

Both programs use nearly all their mutexes with condition variables, so nearly every section publishes and writes the previous lock back. Four threads as two nodes on four cores, without link-time optimisation:

| | Sections | `fc1533c` | Now |
|---|---|---|---|
| barnes, 16,384 bodies | 2,140,000 | 86 s, 1,591 MB | 81 s, 848 MB |
| fmm, 4,096 particles | 114,000 | 7.5 to 10.8 s | 8.6 to 14.0 s |
| fmm, 16,384 | 470,000 | 31.7; 32.9; 39.3 s, 465 MB | 39.7 to 60.3 s in seven runs, 833 to 1,160 MB |

Barnes was never stuck. It takes a lock for every interaction of two bodies, and each costs a saved unlock and a publication. Only a publication that is put off until the token leaves the node could change that.

Fmm is **still slower than it was**. We found three causes, and mended one:

- Pages were still open during the publication before an acquire, so the unlock published again. They are now closed first (`fba99e3`), and publications fell from 101,000 to the old 69,000. The time hardly moved.
- Pages that two nodes write are claimed and recalled again and again, 24,000 to 45,000 times. Claiming nothing at a mutex's publication cut that to under 4,000, and the bytes to 620 MB. But it took 43 to 50 s, and would keep
  pages from programs with hand-made barriers. Keeping copies across such publications did not help either. Neither was committed.
- `main` is one of the four threads, and its stack is shared. Each of its sections changes about 400 bytes there, which look like the frames of our own `pthread_mutex_unlock`. So one that only reads is saved and written back all the same.
  Changing stacks at the library's door, and comparing nothing below the program's stack pointer, would end that. It was not built.

Opening and closing the image's pages around each section also took 8 s of the workers' processor time in one such run.
