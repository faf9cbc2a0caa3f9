# Where else a handler can run, and other hangs of the fault path

After [entry 72](72-a-handlers-lost-writes.md), the runtime was read for every place that a handler can interrupt, and for
all that POSIX lets a handler do there. Each finding became a case of `tests/programs/threads/signals.c`, and was seen to fail first.

| A handler that | Did | Now |
|---|---|---|
| posts the semaphore on which its thread waits | hung | runs between two waits |
| should end `sem_wait` with `EINTR` | hung | does, by Linux's rules for `SA_RESTART` |
| posts while its thread is in another semaphore function | got `EDEADLK` | waits until that function returns |
| posts while its thread is in `printf` | garbled the output, since a post flushes it | flushes nothing |
| needs a page, or exits, while its thread is in `pthread_join` | waited for the join, perhaps for ever | makes the join give up, and be asked again |
| was installed with `sigset` | ran inside the runtime | goes through the relay |
| faults while a Rust rank is in `malloc` | crashed it, three times in three (`examples/ticks.rs` without its allocator) | needs `lockclock::Heap`, or the rank ends and says so |

A library cannot choose a Rust program's allocator without breaking those that have their own. That is why the last is a
rule that is enforced, and not a default.

## Giving up a wait, but not too often

A worker makes one call at a time, so a handler that needs one must have the wait end. A second call beside the first would
be the general answer, but it doubles each worker's state in its node. It was not built.

The first design (2c8d936) gave up a `sem_wait` as soon as a signal came. It passed every small test. In 729 random programs
with a timer of 0.7 ms, two did not end in 200 s on an overloaded machine: to leave a wait and come back takes two turns at the
semaphore's lock, and a dozen waiters doing so crowded out the thread that was to post. Now a wait lasts at least 10 ms,
and at least 20 times as long as its lock took to get.

| One of those programs, 12 threads | Critical sections |
|---|---|
| Waits that cannot be interrupted | 15,400 |
| Given up at once | 58,000, and unfinished after 45 s |
| Given up now and then | 21,400 |

Waits for a mutex, a condition variable or a barrier are not given up. The first would lose its place in line, the second
would wake spuriously, which the memory model rules out, and an arrival cannot be taken back. A handler that has waited ten
seconds for one of them causes a warning.

## A signal for another thread

`kill(getpid(), ...)` with the signal blocked is meant for a thread in `sigwait`, which is another process. To stop at
every `sigwait` would refuse programs whose signal never comes, and to stop at the `kill` those that take it themselves. So the
job stops when the sender goes on to wait for another thread with the signal still pending. A blocked signal from a timer
is not noticed.

## A livelock under `mprotect`

A worker that is near the kernel's limit on mappings discards its pages, except the exclusive ones. With enough of those,
each fault discarded the page of the fault before, and a copy between two pages never ended.

*Wrong guess:* give up the exclusive pages if the worker is still crowded after discarding. The program still hung, since
there was room for one page and it needed two. They are now given up if it is crowded again within 64 faults (`crowded.c`).

## The guard below a stack

libc reports no guard for a stack that it was given, and Rust's threads abort on that. There has always been one (`guard.c`).

## Why the tests missed these

The tests of handlers checked that one *can touch shared memory*, in waits that end by themselves. None did what real programs use
handlers for: to post, to interrupt and to exit. None was in Rust. The simulator crowds its workers, but each of its accesses needs
just one page. And no threads program under test asked about its own stack, or used `sigwait`.
