# One of each in `preload`

The crate had 21,210 lines, and the aim was to lose 1,900 without refusing anything that worked. Hardly a passage was repeated word for word. The duplicates were of ideas.

| There were | There is | Lines gone | The last commit with the old |
|---|---|---|---|
| fifteen macros and seventy hand-written stand-ins; four trampolines; four caches of a symbol's address | `stand_ins!`, `routed!` and `Next` | 630 | `7ac1456` |
| a type and a trait's implementation for each of twenty errands; five macros for libgfortran | a function and its argument; `procedures!` | 270 | `1f52a52` |
| two tables of the bytes that a call changes, two of the calls that wait; two ways to refresh a mapping, and two to find its file; our own list and ELF tables | `Span`, `awaits_event`, `catch_up`, `Trail`; `arrayvec` and `object` | 160 | `5ea120c` |
| an `unsafe fn`, with the same promise, at each step that a system call takes | a `SystemCall` is sound to make by construction | 190 | `95e30f85` |
| raw pointers to a Fortran statement; two flags that spared a look at some state; a list of the calls that name a file | `Statement`; the look; the call's signature | 145 | `ff541db6` |

That is about 1,350 lines, so the aim is missed by 550. The test of the layers has also moved to `tests/`, since it now checks three crates. It is not counted.

## What was considered, and left

- **One carrier for descriptors, `FILE`s, `DIR`s and units.** They share the errand, and no more. Each library keeps its own buffer and lock in the owner's process, so each must be entered at its own door.
- **A `FILE` or a `DIR` in shared memory,** with only its descriptor forwarded. That would remove about 700 lines. But every call would take a lock of the job's, even on a stream that one thread has to itself.
- **`stdout` as a proxy of `main`'s.** Raw writes, tagged lines, Fortran's unit 6 and ranks would still need what is there.
- **libstdc++'s own guards for private statics.** They can be found, but a rank may unload the library in which they were.
- **Comparing the settings at each synchronisation.** No stand-in could see an assignment to `stdout` or a change to `std::cout`. In a loop of empty sections under `--run-ahead` it was 2.2% of the job's samples. Most of that was passing over the kernel's 66 settings one by one, and it is now 0.6%.
- **An interrupt in place of the list of threads that write files,** to tell them of a new mapping. It would save some 70 lines, but every shared mapping would then have to read its file twice.
- **The three modules of a checkpoint's files** are three things: what is announced, what was inherited, and what is opened again.

## Wrong guesses

We expected some 1,600 lines from the first three rows, and got 1,060. A table that serves several users needs a file of its own, and most of their differences were real.

We also removed five flags that every call asks before it looks at some state. A biased section that writes nothing then took 1.9 µs, not 1.6 (release builds, the best of 2,000 batches, five alternating runs on a shared machine). They are back, and it takes 1.67.
