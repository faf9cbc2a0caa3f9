# The line between a worker and its node

## The problem

A critical section is two round trips from the worker to its node, and a fault is one more. A message can
be 20 bytes or a gigabyte. The worker is the user's process, which can scribble on anything that it has mapped,
stop for an hour, or die in the middle of a message. None of that may hold up or mislead the node.

## The choice

Rings in shared memory, and not a socket: a socket costs both sides a system call for every message, and a ring
costs none while its reader is awake. A socket version was not built.

- The node keeps its own positions privately, copies bytes out before it decodes them, and grows its buffer
  with what arrives and not with what a header claims. The files are sealed against shrinking.
- One bitmap for all of a node's workers says which lines have news, so an idle worker costs the loop nothing.
- The node is woken by an eventfd only if it has said that it sleeps. A worker is woken by a futex only if it
  has said so, once for each turn of the node's loop.
- Recalls of exclusive pages ring a second futex. The thread that sleeps on it exists only in a worker that has
  such pages, and is never woken by ordinary replies.

## What it costs

A profile of the workers of `bench records` (3 nodes, 12 workers, on a loaded virtual machine, before any
spinning was added) had 41% of its samples in switching tasks and another 10% in one unlock of a kernel spin
lock, where the interrupts of a wake-up are counted. Diffing, twinning and copying were under 5%. So a section's
cost in the worker is its two sleeps, and neither can go: an acquire waits for the grant, and an unlock for the
second copy. Work on the page logic cannot change that figure much.

## A call inside a call

The page logic takes one call at a time. But a signal handler can interrupt a worker that sleeps in
`pthread_mutex_lock`, and fault. Three ways were weighed:

- Blocking signals during calls costs two system calls each, and a waiting worker would ignore its own `alarm`.
- Ending the worker is honest, but setting a global flag in a handler is what threaded programs do.
- The nested call finishes the outer one on its behalf, and leaves the outcome for it. This is what is built.
  The driver's lock is never held while asleep, and a signal that comes while it is held is sent again when
  it is released.

The test `handlers_may_touch_shared_memory` fires timers at random moments within 1,000 sections.
