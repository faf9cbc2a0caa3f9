# Windows: using some bytes of a page that stays absent

## The problem

Thirteen of `bench records`' locks share each page. A lock's bytes can skip their write-back only if nobody reads them without its token, and the processor guards nothing smaller than a page.
So a section must be able to use its own record while every access to the other twelve is still seen.

## The options

| Option | What came of it |
|---|---|
| Stepping each access, as for held-back bytes | About 30 µs each, and a record has 40 or more, with the lock held |
| Interpreting from the fault to the next call | Not built. The emulator has the processor run each instruction between an `xrstor` and an `xsave`. That would do for `memcpy`, but not for a loop over a row |
| Copying the code, and resuming the thread in the copy | A prototype had `auto`'s counts. But an interrupt closed a window under a thread that stood in the copy, and all five such runs crashed or tore records. Copies also outlived `dlclose` |
| **Translating it, and running that within the handler** | Chosen |

The handler blocks signals, takes the driver, loads the registers of the signal's frame, runs the stretch, writes them back and binds the stores. So a window is never in use when anything else can happen to the worker.

## What it took

- **Binding at each fault.** Windows then have no state of their own. Checkpoints, held-back bytes, `free` and a rank's threads need to know nothing of them, except that a checkpoint must be told of the page.
- **No check of other operands.** They go to their real addresses. If one faults, the nested handler ends the stretch before that instruction, and the thread takes the fault again in its own code.
- **The stack pointer stays the handler's.** Otherwise the kernel would put a nested frame over the handler's own. So a stretch ends where the program moves its pointer, and it follows no call.
  To follow calls would spare a record two of its three faults, but would run all the code between them slowly, and could enter unknown code without the fault that makes a job strict.
- **The runtime's own state must look untouched.** The code that faults may be the runtime's, inlined. So the stretch does not run `privately`, which would put back the `errno` and the flags that it has changed.
- **A translation is compared with its source before each use.** That is a `memcmp` and one system call, and needs no hook on `dlclose` or on the traps for atomics.
- **String moves, and operands that lie across a window's edge,** go to the emulator between two stretches of the same fault. One record in twelve lies across two pages.
- **A window outlasts an unlock and a biased acquire,** since neither shows the worker anything. Otherwise each section of a private lock among packed ones would ask its node.

## What it gives

`bench records --nodes 8 --workers 64 --locks 4000 --on-failure continue`, once warm, on a machine with three times as many busy processes as cores. One run each.

| For a section | Packets | Bytes | Faults | The lock is held, at the median |
|---|---|---|---|---|
| `auto` | 3.7 | 1,228 | none | 1 µs, after a copy of the page |
| `release` with windows | 3.8 | 1,239 | 3 | 24 µs |

## How it is checked

A property test runs random programs natively, and again with two pages absent but for windows, and compares memory, registers, vectors and flags. Their instructions are whatever a stretch accepts among random bytes, with jumps, loops and strings.
It found [one bug](bugs/runtime-emulated_masked_store_wrote_zeroes.md), in the older emulator. Then 60,000 programs passed. libc's `memcpy`, `memmove`, `memset` and `memcmp` passed 40,000 cases each, over its versions for AVX-512, AVX2 and SSE2.

## What still breaches

A locked instruction, a gather, a division by a word of the record, a vector load that reaches into a neighbour's span, and a worker whose sections take more than 100 faults each.
The limit was first 100 in any one section. With one section in 50 that calls a function in a loop, 86% of all were then loose, since each breach unbinds thirteen locks. So a worker may run 2,000 faults into debt.
