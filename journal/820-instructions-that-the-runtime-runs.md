# Instructions that the runtime runs itself

Held-back bytes (entry 710) made two kinds of program wait for bytes that they never use, and so could stop them as deadlocked. Both cures need the same tool: `runtime/emulator` runs
the program's instructions on a copy of its registers, with memory that the runtime supplies. It does jumps and the stack itself. Any other instruction is encoded again with its operand in a buffer, and the processor runs that.

## A rank with several threads

A page that is present for one thread's step is so for all, so the step waited until nothing on the page was held back (entry 790). That also struck the runtime's own words, under its own locks.

| Considered | |
|---|---|
| Wait exactly for the runtime's words only | Another thread could read stale bytes during that step, and the program's own neighbours would still wait |
| Hold the other threads for each step | It interrupts their sleeps |
| Never make the page present | **Chosen** (`runtime/borrowing.rs`). The worker gives the bytes and takes the stores, between two calls |

## Loads that take in too much

Entry 795 began nine string functions again in bytewise versions, if their first load faulted. That is gone.

| Considered | |
|---|---|
| A bytewise version of every function | The arguments must be kept at each entry, so every call of every such job is rebound, within libc too |
| Follow which bits are tainted | `memchr` really branches on bytes beyond its length, and looks at the length afterwards |
| Try the function with zeroes and with ones | `strstr` finds its needle in neither, and may in the true bytes |
| Save the section when a deadlock is found | Each round of a loop takes ten seconds, and `--data` has half a section on disk |
| Run the rest of the function with the old bytes and with the new | **Chosen** (`runtime/lookahead.rs`). If both end alike, the answer is the native one, and also that of a holder that has died |

So the nodes are now told the values that are handed over, and not only which bytes. No function is known by name.

## What it costs

Only a job that holds writes back pays. A hand-over sends the values too, and tells the nodes again when only those have changed. Beyond 64 pages it leaves out those of pages that lie between two others.
A vector load that would wait first emulates up to 50,000 instructions twice. Neither cost was measured.

## What is left

- Nothing says which registers hold a function's result. libc's string functions have only `rax`, and are known by searching vectors or words within libc. Any other function must end alike in
  every register. Vector code of the program's own seldom does, and then waits as before.
- So does a function that makes a system call or an atomic instruction before it returns, or goes on for longer.
- In a rank with several threads, an instruction that the emulator refuses, such as a division by a word in memory or a gather, still waits for its whole page.
