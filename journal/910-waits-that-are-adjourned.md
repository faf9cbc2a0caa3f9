# Waits that are adjourned for a handler

## The problem

A worker makes one call at a time, and a signal's handler may run in the middle of one. [811](811-what-a-flag-hands-over.md) gave it a page beside some waits, and later mends gave it news beside a condition variable and showed
its stores during a join. In every other pair of a wait and a need, the handler read old values, was not seen, or hung. So [870](870-who-may-take-a-signal.md) had to guess which threads could be given a signal.

## The rule

A handler is ordinary code of its thread. It takes interrupts, and whatever call it makes first *adjourns* the wait beneath it. The node refuses that wait as busy, and the worker sets the rest of the call aside. When the handler
returns, its stores are shown and the wait is taken up again. A handler that needs nothing adjourns nothing.

| The wait | Meanwhile |
|---|---|
| A lock | It leaves the queue, and comes back no further from the front of its node's part. Otherwise a fast timer would keep it last |
| A condition variable | It stays queued, and its node notes a wake-up |
| A barrier | Its seat and its meshes are closed, since those take their members to be asleep. The arrival stays counted at the registry, and the node keeps the answer |
| A join | It is given up and made again, as before |
| A system call | Nothing is needed but to unblock the interrupts' signal for the handler |

To take the arrival back would have left the worker wholly free. But a team under fast timers would then hardly ever be there all at once. So it is *withdrawn* only for a handler that has a
question of its own, such as where another thread is, since the registry keeps one answer for each worker.

## Two things that the first version got wrong

**A call passes on the stores that it finds, and does not show them.** A handler that ran between a showing and its call had its stores bound to the mutex that was being unlocked, where no poller saw them, or published with nobody standing still.
Now handlers are put off from the showing until the call waits for another worker, and what is left of a call after its wait passes no store on.

**To show stores can take longer than a timer's period.** The next signal is then pending at each return, and the thread never runs again. So a showing is followed by a rest, four times as long and at most 200 ms, in which stores are only owed.
A timer of the runtime's ends the rest, since the last signal of a burst may be the one that sets the flag. This was foreseen rather than met.

## Signals that a thread has blocked

Where stores are ordered, any thread may now take one, as on one machine. But one whose handler has just run is left where it is, or a fast timer's signals would go round all threads. Where they are not, a process that has been passed a signal publishes after each handler, and interrupts the others. That cannot be done for
what a handler stores within a section, so there the thread must be asleep and hold no lock.

## What it costs

A handler that stores during a wait costs a showing. One that needs anything at a barrier closes the team's mesh, which is founded again later. Six threads passed 120 barriers in 4.4 s under a timer of 0.3 ms and in 3.6 s under
one of 5 ms, in single runs on a loaded machine. There is a new request, `AwaitTeam`, between a worker and its node, and a new input to the registry, `Withdraw`.

The simulator has such handlers from seed 1,000,000,000 on. They refresh, publish and ask, and touch no memory.

## What is left

- A worker has one place in a queue. So if a handler must itself sleep, as the exit handlers that it runs may, the wait on a condition variable beneath it ends spuriously. Before, that hung.
- Ranks keep the older ways.
- A handler's store is still [exempt](810-one-writer-at-a-time.md) from having its page alone.
