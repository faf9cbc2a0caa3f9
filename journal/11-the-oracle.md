# An oracle that makes programs race-free

## The problem

The memory model speaks only of programs without races, and random programs are full of them. A generator that plans
race-free programs ahead can only produce the patterns that its author thought of. Worse, what is a race depends on
what happens: whether a `trylock` succeeded, who got a lock first, whether a dead worker's unlock was saved.

## What was chosen

The program is not planned. The oracle keeps every write, and for each worker the set of writes that the model
entitles it to see. A worker tries whatever store it likes, and the oracle lets through just the bytes whose latest
write that worker knows. So data moves between locks, and in and out of them, in every way that the model allows.

Loads are never held back. One that races is still checked, loosely: it may give a later write, but not an older, a
discarded or an unreleased one. That was meant as a convenience, and it found the first real bug: an open section's
bytes, seen by a stranger.

**Unlocks in doubt.** A dead worker's last release may be saved or not. Keeping every possible world and narrowing them
by what is read was considered, and dropped unbuilt: a reader that later dies proves nothing, so observations would need
worlds of their own. Instead each release stores a fresh mark at the address of every lock held, and the next holder of
a lock in doubt loads it. From then on there is one world. The price is that in runs with faults every writing section
also writes its locks' pages.

**Programs are `async` functions**, polled by the event loop, with no threads. A story and a random program are
written in the same few words.

## Where the oracle was wrong

Both were too strict, and were found on the first run against the protocol.

- It took the unlock of a publishing mutex to pass on all that the worker knew to *everyone*. The model passes it to
  that mutex's next holder. 40 of the first 996 seeds failed; with this corrected, 8 of 10,000 did.
- It bound an outer section's bytes, in a word that an inner one changed, to the inner lock as well. The model only says
  that they are not discarded.

## The exhaustive model

`token_model.rs` restates token passing and the change of epoch for three nodes, one section each and any one failure:
33,548 states. It found nothing. To show that it could, the test removes four rules in turn (the fence, reporting a
holder, waiting for reports, submitting again), and each removal breaks a property. It is a second writing of the
rules and can drift from the code, which is why it is kept this small. It has one lock, so it could not have found the
nested-lock bug in the next entry.
