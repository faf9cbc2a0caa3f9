# Barriers made by hand

`benchmarks/shapes.c --by-hand 1` meets at a mutex, a counter and a condition variable. On six real machines with 24 threads, a step took 70 ms,
where it took 16.7 with a `pthread_barrier_t` and 36 on one machine. With `--reduce 1`, which adds to a sum under a second mutex, it took 108.

## Two waits, each with a lock held

**The variable's home.** A waiter kept its mutex until the home had answered that it was queued, and a signaller until the signal was handled. That is a round
trip for each thread, in series. We weighed four cures.

| Cure | Why, or why not |
|---|---|
| Wait for the answers only before the token leaves the node | Still three hops for each node. And the next local holder could tell another node by way of a second lock |
| The token names the enqueues that are unanswered | One hop, but a signal made after the unlock, or by a third thread, has no token. That needs a new kind of waiting |
| Hold the release's submission back until the answer | It works wherever the variable lies, but a signal must then wait for a save |
| **Give the variable its mutex's home, and order the requests by the mutex's clock** | One hop. The token and the log carry nothing new |

A request now goes ahead of its section's release on the same link, and names the clock that the section was shown. The home serves it when that clock is logged. So
"this release is saved" implies "its request is served", and every unlock, nested release and publication already waits for the former. A release
that has no bytes takes a clock all the same, unless nobody wants the mutex: then it waits for the answer as before, which is cheaper than a save.
We call such a request *tied* (`lock/user/ties.rs`).

Nothing is tied if the two have different homes, if a second lock is held, or if the job runs ahead or outlives its workers. With `--run-ahead` or a witness, an unlock
returns before its release is at the home. A variable's home is chosen as a lock's is, so the two share it within an aligned kilobyte.

**A write-back.** With that cured, `--reduce 1` had hardly gained. The sum lies on the barrier's page, and data may pass from a publishing mutex to another lock. So each
release of the sum first had the barrier's mutex written back, for about eight round trips at each node, while it held the sum's lock. That write-back now begins with the
acquire, if the section is predicted to write such a page, and so at all nodes at once. And it is done once for each use of the mutex.

## Figures

Six machines of four threads were posed 20 ms apart by `far_apart`, with `--planes 192 --side 16 --own-fill 1 --steps 16`. The machine had a load of 100 to 230
on its 32 cores, and the runs were taken in turn. The queue has 16 places, 12 producers and 12 consumers, who signal inside each of 480 sections.

| | Before | After | With a `pthread_barrier_t` |
|---|---|---|---|
| `--by-hand 1`, ms a step | 1,409, 614, 643 | 342, 200, 217 | 160, 98, 78 |
| and `--reduce 1` | 2,049, 1,217, 1,463 | 964, 650, 486 | 263, 232, 270 |
| The queue, seconds | 36.1, 18.0, 10.5 | 4.8, 2.3, 2.3 | |

On six real machines, in one run each, a step by hand went from 61.6 ms to 32.8. There a `pthread_barrier_t` took 13.0, and one machine 44. With `--reduce 1` it took
51.8; the 108 above is from other machines. Every digest was the native one.

What is left is the token's two tours, one to arrive and one to leave. With `--reduce 1` there is a third, and the sum's write-backs, which its home does one batch at a time.

## Wrong guesses

- We suspected the publication that a publishing mutex makes at its unlock, since it waits until what the worker was shown is saved. In the step that we traced
  there was none: all was published before the acquire.
- We had thought of the enqueue alone. A signal costs a barrier nothing, since the waiters need as long to wake. But a queue signals in every section.

## What checks it

Each rule has a story in `scripted/conditions.rs` and a planted bug. The oracle counts wake-ups and does not time them, so only a story, and `exact_wakes.c`, would see a late signal.
Few seeds have a queue whose requests are tied. So we also ran 7,000 seeds of a simulator that was changed to have one home for all locks, many queues, and only jobs that tie.

With a planted bug that only changed its timing, that simulator met an older race. A waiter was woken, and five rounds passed before it had its mutex again. Its team then
deferred a round, and lacked a write that had been saved before the wait returned. That write was earlier only by the clock, but the oracle asks for it. A waiter now counts as
having heard of everything until its next release.
