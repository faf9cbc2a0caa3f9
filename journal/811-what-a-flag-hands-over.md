# What a flag hands over, and handlers that need a page

## Output

Where [stores are ordered](810-one-writer-at-a-time.md), any store may pass on the turn to print. A program that polls [sends each call's output at its end](831-signals-flags-and-futexes.md), but that would cost every default program a round trip for each `putchar`.
So a thread sends what it has printed just before it shows its stores, and a write to the job's output no longer shows them first. It keeps its pages meanwhile, for two seconds at most unless it is `main`.

That can be in the middle of anything, so the buffer is left alone while libc has the stream locked. At a fault or an interrupt it is also left alone if any loaded file uses `putc_unlocked`, and so
are the buffers of an unsynchronised `std::cout`. Those, and a stream that has been redirected, can still be overtaken by a flag that no known loop polls.

## Streams

A proxy is dropped at each sleep or yield, and by the functions that read a line if an interrupt has come. A thread that only spins, and then calls `getc` or `fread`, can still find an old end of file.

## Handlers

A handler's fault waited for its thread's call to end. It is now given a private copy at once if its node has granted the page. Otherwise the node *adjourns* the wait: it refuses the request, and leaves the
waiter in the condition variable's queue. The worker fetches the page and asks again. So there is still one request at a time, and no wake-up is lost or made up.

## What is left

- A barrier cannot be adjourned, since the arrival has been counted.
- A handler that runs during a wait can see a flag ahead of its data. Its loads of mapped pages do not fault, so each interrupt would have to adjourn the wait. That was not built.
- A rank's stores are not ordered. It has no timer and its system calls are not trapped, so its node would have to signal it soon after any store to a region. That would cut its sleeps and its long writes short, as
  another rank's atomic already does, and so strike programs that are right today. Interrupts must first leave a rank's system calls whole. That has [since been done](922-release-stores-between-ranks.md).
