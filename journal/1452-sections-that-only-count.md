# Sections that only count

## The problem

`critical done++` after each frequency published the thread's whole image, and had every other thread fetch it. `migrate --work 300` on 12 emulated nodes sent 13 GB, for 32 threads' images of 118 MB in all.

POSIX's order demands that of any lock. A thread that adds to its own part of a page cannot be told from one that reads the other parts, so lazy write notices would fetch just as much.

## The options

| Option | Verdict |
|---|---|
| Write notices in the token | Lost, as above |
| Put the section off until the next synchronisation | Lost. The thread must see its own count, which shares a page with the globals that it reads all the time |
| **Prove that the thread learns nothing, and leave the publication as a debt** | Chosen |

If a section changes one word and no register that outlasts it depends on that word, its thread cannot know which such sections came before. So no program that is free of races relies on their order.
The runtime runs the section on paper, with the real registers, so PyGRT's `progress++; if (print_log) printf(...)` is blind when it is quiet.

The lock's own word records the debt. The first ordinary section has every node publish for all its workers, which needs no help from them. A lock that changes its kind 64 times stays ordinary, so a histogram under `critical` costs at most that many collections.

| `migrate --stack 2 --work 100`, 12 emulated nodes, with [interleaved pages](1451-results-that-lie-among-each-other.md) | Publications | Fetched, MB | |
|---|---|---|---|
| Each unlock publishes | 329 | 375 | stopped after 30 s, at 282 of 540 sections |
| Blind | 123 | 47 | ended in 6 s, at a load of 115 |

## What went wrong

- **A load's address may depend on the word.** `cursor = table[cursor]` leaves nothing in a register, and yet reads what the section before had written. An independent check found that. All addresses must now be known, and only moves and sums are allowed, since a conditional move could do the same.
- **A blind section can learn of an ordinary one,** by a flag that it branches on. Hence the generations.

## Left

Only `critical`, and only where unlocks run ahead. A section that prints its count is an ordinary one. The simulator's oracle does not know what a collection owes, so its program asserts that itself.
