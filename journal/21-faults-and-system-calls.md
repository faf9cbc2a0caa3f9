# Living in somebody else's process

## Two mechanisms behind one interface

`userfaultfd` is tried by protecting a real page, since a handshake alone does not show that protection works.
If anything fails, the worker uses `mprotect`. Every test of ranks runs under both, and one runs under a seccomp
filter that forbids the first.

`mprotect` makes a kernel mapping of each run of like pages, and a process may have 65,530. The runtime counts
the places where protection changes, exactly, and drops all pages at half the limit. That is only right if the
kernel joins mappings again afterwards, which it does only for pieces of a mapping that was written before it
was first split. Hence the one odd store in `Mprotect::arm`. One worker writes and reads back 101,000 pages
strewn over 60 GB under each mechanism in `sparse_costs_what_is_touched`.

## A real fault

All 64 GB are trapped, so a wild pointer into them would be served zeroes. A worker cannot go by the regions that
it has named, because it may follow a pointer into another. So a fault beyond all that it knows of asks the
registry how far the space has been dealt out. Beyond that, the fault is passed on as `SIGSEGV`, also when the
kernel had said `SIGBUS`.

## System calls

The kernel's own accesses are not trapped: `read` into a closed page fails, or silently stops short.

Touching the pages first needs no copy, but is wrong here. The fault on the last page may evict the first, under
`--cache` or when `mprotect` is crowded, and a recall can close a page at any moment. So buffers go through a
private copy. The stand-ins for reads, writes and signals are in the crate `lockclock` and not only in the shared
library, so that a Rust program's `std::fs` gets them when it is linked.

## Leaving

An exit handler registered on joining runs *before* the handlers that the program registered earlier, which may
still write to regions. So the exit handler only notes the status, and the last destructor leaves the job.

## Timed locks

At first a timed lock was an acquire that was cancelled at its deadline. Then a deadline shorter than a round trip
never got a mutex that nobody held, which POSIX forbids. Trying once more after the time-out would not help, since
the node's own request is still on its way and makes the mutex look busy. So a lock whose deadline is less than
a second away tries first, and waits only if the mutex is really held.
