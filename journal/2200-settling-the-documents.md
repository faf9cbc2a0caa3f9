# Settling the documents

An independent reading of `c75f1bf8` listed 16 places where the documents promised less than the brief or an earlier release, and 15 where they contradicted each other. `git show 604017c8:tests/known_bugs/PROMISES.md` has both lists at its end.
Each was compared with today's documents, by reading. None was run again for this.

## The contradictions

| | How it was settled |
|---|---|
| C3, C6, C10, C12, C14 | The bug was mended, so the stronger text stands: a once is part of its section, tqdm and `ThreadPool` work, old folders open, a removed mapped file goes back, and a handler runs during a wait for a stream. An initialiser that waits still cuts its section |
| C1 | RANKS.md no longer has the wake-up after a try, since a rank's waiting thread holds up no other. The wake-up that is left needs a handler that waits, which POSIX forbids, and LIMITS.md now says that |
| C2, C4 | The contract itself limits promise 4 where unlocks run ahead, and lets `restart` replace promise 1. MEMORY_MODEL.md now says it once |
| C5 | The promise names C11's, C++'s and OpenMP's atomics. A Rust rank's have cases. The tearing needs a plain store, which is a race |
| C7, C8, C11, C13, C15 | One text was incomplete, and now has the whole of it: the wait for children, the record of `--host-index`, six times the memory, two supported calls that can stop a job, and where addresses are fixed |
| C9 | A native pipe keeps only 4,096 bytes together too. The promise is worded so. Standard error is a pipe even where it natively is a file, which stays a limit |

## The weaker promises

| | |
|---|---|
| Restored by a fix | W16: folders of 0.3.0 open. W15: a handler gets SIGTERM, but for the one at which `--data` takes a last checkpoint. W3: no acquirer is shown a dead holder's atomic or once without its section |
| Restored in the list | W7: P14 has no exceptions. What breaks it is a bug |
| What the contract lays down | W1, W4, W5, and W11's stops for calls outside the scope |
| **Not restored,** and a matter of speed | W2, W12, and W6's figures. W2 has a case, and has grown, since ranks now default to `release` ([1820](1820-release-for-ranks.md)) |
| **Not restored,** and not attempted | W8, W9, W10, W13, W14, the rest of W15, and W3's stack words. The documents say what the product does there |

The list's last section now has only what differs from the brief.
