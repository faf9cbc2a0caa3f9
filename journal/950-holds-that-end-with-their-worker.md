# Holds that end with their worker

## The problem

An atomic load is a plain move. A change that is released under its word's lock is in its own node's image before the other nodes have given that page up. So two readers, each beside a writer, saw two changes in
opposite orders. Only stores were published under a hold, and only in a job that ends with any worker.

## Every change

[Entry 900](900-pages-that-nodes-keep.md) tried a hold for every change, and took it out for its cost. That came from the queue at the word's lock: each next holder stood still for the whole publication of the one before.
It need not, since the lock shows it the word, and its program takes no step. So a thread now serves interrupts only when its instruction is over (`interrupts::after`), and the holds overlap.
An instruction that leaves its word as it was has none.

These are single runs of `solver --planes 130 --side 32` under `auto`, with 16 threads on four nodes that are 10 ms apart, on a loaded machine.

| | A step, in ms |
|---|---|
| No hold | 434 |
| A hold for each change | 675 |
| Holds that overlap | 460 |

## Deaths

A hold now ends at the fact of its worker's end, which every node hears. A hold that comes after that fact is not begun. It must not end sooner: a change that was saved may be in one node's image and not yet in its page.
A round sees to that. One precedes each thread's death, and a rank asks for the same before its first atomic.

## What it costs

With `continue`, a worker that is stopped within an atomic holds all others, where it held only those that needed its word. So does a machine, until it is given up.

## What is left

Only one thread of a rank stands still, so its others can still disagree.
