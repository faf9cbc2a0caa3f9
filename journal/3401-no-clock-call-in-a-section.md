# No clock call in a section

**Problem.** Every ten seconds, a thread's next reading of the monotonic clock made three calls to `main`. A thread that had waited long for a lock made them with the lock held.
In `tape`, with `--nodes 16 --link 20ms`, that was 0.65 round trips a section.

**Chosen.** Order among readings never depended on a measurement's age, since the allowance for drift goes on. So a section trusts one for 30 s, and a thread that uses the clock measures just before its next outermost lock.
What cannot wait takes one sample and not three: a thread's very first reading, the first after a restart or after news from a file, and one after 30 s, such as follows a long wait on a condition variable.
By itself that took `tape` from 48 sections a second to 86, in one run of 15 s each. `tests/tests/threads/section_calls.rs` counts the calls.

| Not built | Why |
|---|---|
| Measuring after the unlock | A thread that then sleeps for an hour would still measure in its next section |
| Putting it off for ever | A reading spins for as long as it is set back, 0.1 ms for each second, and the clock would fall behind `main`'s by more than a round trip |
| Starting a first reading from the node's latest | That may be hours old |
| Measuring before every thread's first lock | Most never read the clock, and each caller costs `main`'s process a deputy |

That spin is still inside the section. By arithmetic it takes 5% of a lock's time with 500 waiters that all read the clock there.

## What else a section waits for

Two threads on two nodes took turns under one mutex, and `lockclock_hops` counted the round trips inside. It does not see calls to `main`, which the counters `awaited_waits_call` and `quiet_waits_call` do.
Those found one call for each thread in 100 turns of `free`, `malloc`, `time`, `gettimeofday`, `getpid` and `pthread_cond_signal`: its first batch of blocks.

| In the section | Round trips, before the other changes to locks |
|---|---|
| `time`, `gettimeofday`, `getenv`, `snprintf`, `printf` or `fprintf` of a line, `pthread_cond_signal`, `malloc` and `free` of its own block | 0 |
| `rand`, `drand48` | 1, if the other thread drew last |
| `clock`, `getrusage` | 1 in every third or fourth turn |
| `sem_post` | 2 |
| an atomic addition to a shared word | 5 |
| `free` of the other's block, then `malloc` and a store; `realloc` | 5 to 6; 6 to 9 |

None of those was changed.
