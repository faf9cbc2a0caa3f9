# A `trylock` that fails must have had to

## The problem

`refuse_while_held` failed now and then on a loaded machine: `pthread_mutex_trylock` gave `EBUSY` on a mutex that had been
unlocked before a barrier, and that nobody wanted. A timed lock that gives up leaves its node's place in the line, and the
token still visits it. A try took any such place for a waiter.

The first answer, 1c71f7e, made the test wait for the token and wrote the failure down as a limit. That was wrong: POSIX allows
no such failure, and a program that tries once, where it knows the mutex to be free, goes astray. The test is now as it was.

The oracle had never asked whether a failed try had to fail. Once it did (`oracle/tries.rs`), seed 29 was the first to fail.
Reading the code with that rule found a second way. A try was refused because another worker of its node was trying, and
that one could then be refused for a section that had ended before the first began.

## The options

Only the last was built.

**Withdraw the place.** The node tells the home when its last waiter gives up. But the barrier goes another way and may
overtake the message, so the home's word is still no proof. And the node before has been told whom to pass the token to.

**Let the try join the line and wait,** when the last place is empty. It then waits behind a holder further ahead, or behind a
worker who takes up an empty place later, and programs that try locks out of order deadlock.

**Follow the token from the front.** That is right, but under a busy lock the home's word of the front is always a hop late, and
the probe may chase the token for as long as the lock stays busy.

**Ask the last place, and then the first.** Only a node with a holder or a waiter refuses. The last place of a busy lock
nearly always has one, so that costs what it did. If it has none, the home probes the first place. That node refuses; or says
that the token has gone on, and the line is one shorter; or keeps the probe until the token comes, which no section can delay.
A node whose own place is abandoned asks the same way, and gets the token through that place. A refusal names its visit, and
counts only for the workers who were trying when it was asked for. The others ask again.

## The price

Locks and unlocks send what they did: no golden trace changed. A try behind abandoned places takes a few round trips more.
A second trier on a node waits for an answer, where it used to fail at once.

Four of the five stories in `scripted/tries.rs` fail without the change. Three planted bugs keep the seeds honest:
`try-refused-by-a-place`, `try-waits-for-a-holder` and `refusal-reused`.
The last was first caught by faulty seed 1580, after 20,000 without faults had missed it. One program in ten now has a stage in
which all workers scramble for one lock, and seed 434 catches it without faults.
