# Release stores between ranks

Once [interrupts left a rank's system calls whole](920-interrupts-and-a-ranks-system-calls.md), a rank could have [its stores ordered](742-ordered-stores.md) as a thread has. It shows them before each call,
before a system call that may wait, at a fence, and by a timer (`atomics/flags.rs`).

Ranks are written for speed, so the sign is narrower than a thread's: the loop must poll through a pointer, since a rank's globals are its own.

## Sections

The first version ordered all stores. Six ranks that counted under one mutex were then over ten times slower, on a loaded machine, and a rank that exited within a section left part of it saved.
So the order is left off from a rank's outermost lock to its last unlock. The next showing holds all ranks, since it writes those sections back too.

## What it costs

Nothing, unless the executable has such a loop. If it has, even one that waits for a sequentially consistent store, each page that a rank stores to outside sections is asked for and copied,
and the ranks that may read it stand still while it is published. That was not measured. `LOCKCLOCK_STORES=unordered` turns it off.

## What is left

| A release store can still overtake its data | Why |
|---|---|
| with `continue` or `--data` | a writer that died would hold the others for ever |
| once a rank has a second thread | only one thread takes the signal, so the others would not stand still |
| if it is made within a section | see above |
| if the loop is in a library, or there is none | there is no sign. `LOCKCLOCK_STORES=ordered` gives one |
| in Rust | nothing searches its code, or takes its interrupts |

To stop such a job at its start would strike every program that polls for a sequentially consistent store, and those are right today.
