# Every way to store

An inner unlock must save just the bytes that its section has stored. Where an outer section has unsaved bytes, comparing cannot tell those, so each store is watched. Some ways to store told nothing, or the wrong bytes.

## Instructions

Running each twice on different backgrounds needs no list, and the emulator does so for masks. But it cannot tell which pages a scatter uses before it has run, and it costs two more runs for each store. So the bytes are computed from the saved registers,
and the two backgrounds are the *test*: it decodes all opcodes, runs every form that stores and that the processor has, and compares. A store whose bytes cannot be told, such as a tile's, stops the job if its page has an outer section's bytes.

Going through the classes found four more than the cases named: a bit's number that leads into another word, an operand relative to `fs`, `xsave`, and `clzero`.

A string instruction is sent to a copy of itself, with a count that ends at the page's end and a breakpoint after it. Doing its work in the handler would have meant faults within a fault. A `memset` of 1 MB went from about three minutes to 0.7 s for the whole section.

## Atomics

An update that changes nothing only publishes. Making every such update a store would have had all who wait for a spin lock take its word's lock. So only an outer section's bytes take the long way.
The trapped form had the opposite fault: its store was seen, and then saved by the unlock of the word's own lock, so that a discarded value survived. A failed `cmpxchg` did that too, and now runs on a stand-in.

## The kernel

A call is made once, so no background can tell which bytes it wrote. Storing whole buffers would overwrite what another thread has stored in the unused part, as in a list of `pollfd`s. Storing each changed word would miss a result that is the same as before.
So each buffer's row says which bytes are sure to be written (`Written`), and of the rest only changes are stored.

## Ranks with several threads

A step opens a page to all threads. Keeping it absent and emulating loads too would cost a fault for each load, so it is a guarded copy, and only stores are emulated.
