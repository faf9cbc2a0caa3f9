# One quiet section, counted

## The problem

A section ran [about 72,000 instructions](180-sections-again.md) in `protocol`, with no peak. The aim was half, by a shorter path. **It is missed: the nodes now run 0.81 of what they did.**

## How it was counted

A test program drives 16 real `Node`s and 64 real `Worker`s in one process, with no sockets or sealing. They make spread `records` over 3,000 locks under `continue`. Every packet is handled
by itself, and the clock runs as if there were 100,000 sections a second. Once each node has met each lock, callgrind counts 5,000 sections. The program is not kept, since it is written against two versions of the crate. It is built as a release is, and the counts include the
encoding on a worker's line, and the allocator. Valgrind has no AVX-512, and counts a page that is cleared as 4,096 instructions.

| Instructions a section | Nodes | Worker |
|---|---|---|
| `b93ffda` | 69,500 | 20,200 |
| diffs that keep their count, with no bitmap for each operation; one outbox (`5e0d449`), with 4,000 locks | 62,000 | 20,300 |
| no map for one page, no search for a recent glimpse, and no causal past on tokens (`9f64d727`) | 56,500 | 19,600 |
| masks decoded in place; an engine gives only events (`7bfef83b`) | 56,000 | 19,100 |

Whole processes under callgrind, at the 500 sections a second that it allows, ran 122,000 and 31,000 at `b93ffda`. There a section has seven packets and as many turns of the loop,
and sealing takes 16,000.

Of the 75,000 that are left, about a third is diffs: four decodings, four encodings, five merges and two extracts, each of 600 to 1,600 instructions. About a seventh each is the links, and other encoding.
The rest is a hundred lookups in tables and the checks on six messages.

| Considered | Why not |
|---|---|
| A diff that is kept as it is encoded | Passing it on would be a copy, but each of five merges would decode twice and encode once |
| Diffs as lists of runs | A record would be cheap. An array of floats has a thousand runs in a page, so it would be a second form beside the masks |
| A release that fills its own gaps, so that a lock's state is one layer | An unchanged byte with a new stamp could bury another lock's write |
| A backup that merges only now and then | By calculation it saves 1,000, for several times the memory |
| `Return` inside `Submit`, a table that remembers its last key, an encoder of our own | Each is 2 to 4% by the counts, and more code |

## Instructions were the wrong measure

The first changes cut a tenth of the instructions, and [in the end](462-the-peak.md) the rates are level with `b93ffda`'s. Here is a slow machine of four cores among eight, with 4 nodes and 128 workers, which made about 5,000 sections a second:

| Share of its time | Own code | Kernel |
|---|---|---|
| nodes | 16.5% | 15%, of which sending is 8 |
| workers | 12.3% | 10%, of which dropping a page is 1.2 |
| tunnels | | 19% |

A quarter was idle, and a moment later `top` showed a fifth as stolen by the host. So **a worker took about 100 µs over 30,000 instructions.** It wakes twice in a section, each time with nothing in any cache or TLB. A section
runs 980 lines of code on 71 pages in a worker, and 3,150 lines on 291 pages in the nodes, which are hardly warmer. That is why the profile has no peak.

So we tried what makes a cold process touch less. Each figure is against the row before, from 40 turns on eight such machines. Each ran 4 nodes and 128 workers by itself, without link-time optimisation.

| | Sections a second | |
|---|---|---|
| A node is given the blocks that it has just freed. mimalloc first deals the rest of their page, so every short-lived buffer was a cache miss | +5.3%, ±1.9 | kept (`heap/recent.rs`) |
| The linker puts the 700 functions of a section side by side | +4.1%, ±2.1 | not kept: it needs a list of symbols, which every change spoils |
| `SCHED_BATCH` for nodes and workers, so that no wake-up preempts | +1.3%, ±2.4 | not kept |

Unbinding the nodes from their cores, and lowering the job's priority beneath the tunnels', were within the noise of single runs on eight machines.

The profile also showed a leak. A block listed every worker that had ever had a glimpse of it, and each merge walked that list. Such entries now go.

## The roofline

On one virtual machine of 8 cores, `records` on 8 nodes with 64 workers takes all of them, and 82 µs for a section:

| | µs | Calls a section |
|---|---|---|
| sending, receiving and polling | 25 | 1.4 `sendmmsg`, 1.5 `recvmmsg`, 1.7 `epoll_wait` |
| sleeping and waking | 15 to 20 | 4 `futex`, 0.5 `write`, 2.8 switches of task |
| making and dropping a private copy | 3 to 7 | 1 `ioctl`, 1 `madvise`, no fault |
| the nodes' own code, with sealing | 23 | |
| the workers' own, with the benchmark's | 11 | |

The kernel's 47 µs follow from five messages, a worker that is a process, and a section whose writes must stay private. With no code of our own at all, that machine would make 170,000 sections a second.
It makes 95,000, and Redis 63,000. Twice Redis would need our 34 µs to become 16. What could go beyond that is a design with fewer sleeps: a worker that sends its own release, say, and is woken by the backup's answer.
