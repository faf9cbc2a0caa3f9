# Biased locks

With no network in the way, a section still asked its node twice. Where the node has no core of its own, each question is two context switches.

## Two designs

**A futex for each lock,** on which any of a node's workers takes it, was the plan. The releaser would have to store its bytes in the image
for the next holder. The node compares that image with its frames to find unlocked writes, and would take the section's bytes for such.
We did not build it.

**A bias** leaves the image to the node. One worker may take one lock again by itself, and posts each release on its line without waiting.
A word in shared memory counts those releases, so the node can revoke the bias while the worker computes, or is stopped. Another worker
gets the lock through the node, as before. It needs `--run-ahead`, since otherwise the unlock must be answered anyway.

The node revokes a bias whenever an acquire would have something to show. So the worker's acquire checks one word, and refreshes nothing.

## A wrong guess

An acquire has the node stamp the worker's unlocked writes, so that they lose to all that follows the section. At first the worker
posted the list of those pages too. But then the section's own stamp is earlier than theirs, and it is the section's stamp that travels:
memory that is freed under a biased lock could be overwritten by its last user's late write. Now a biased acquire allows only
writes to pages that the node owns, which need no stamp.

## Writes between sections

`survey` clears a buffer between two sections. Each acquire closed that page, and the next store opened it again. Now the first two such
stores go to private copies, which stay.

At first a copy stayed only if it changed. Clearing zeroes changes nothing, so each section made the copy again, with two signals and
eleven system calls. Workers' processor time in a survey of 327,680 sections was 65 µs a section. With copies that stay for 16 sections
in any case it was 15 µs, waiting included (one run each, under `perf`, with a load of 50 to 64 on 32 cores).

In a job that outlives its workers these copies did harm. A section could store to any copy, so its release carried the buffer's unlocked
bytes: 1,071 bytes a section, where the section itself changes at most 328. Such jobs do without them.

## What a section costs

`benchmarks/one_record.c` on four nodes of one machine, three runs each, in turn. The machine had a load of 80 to 120 on 32 cores, so
only the threads' processor time says much. It includes their spinning, and not the node's work.

| µs for each section | Threads' processor time | Elapsed |
|---|---|---|
| one thread and one lock, unlocks wait | 37.3, 21.7, 31.7 | 101, 386, 675 |
| the same with `--run-ahead` | 3.5, 2.7, 4.1 | 8.3, 8.0, 28.8 |
| ten locks in turn | 13.3, 12.2, 12.6 | 26, 202, 143 |
| four threads of one node, and one lock | 6.3, 7.7, 6.1 | 26, 87, 16 |

A worker has one bias, so one that goes round several locks still asks for each. Several words for each worker would mend that.

## The survey on one machine

Sixteen threads as four nodes of four, `--shots 16`, one run each. The load was 97 to 165 on 32 cores and rising, and the native runs had
the workers' niceness, so these ratios are rough.

| | Native, s | lockclock, s | Ratio | Target |
|---|---|---|---|---|
| `--on-failure continue` | 25.9 | 38.8 | 1.50 | 1.5 |
| `--run-ahead --passes 20` | 57.2 | 123.6 | 2.16 | 2 |

In the second, 87% of the acquires asked nothing of the node. What is left is mostly not the lock: each page that a section writes is
copied and dropped again, and the round after each pass writes every byte back, so that its writer must fetch it again.
