# Ordered stores

## The problem

A release store and an acquire load are plain moves. Race-free programs that hand data over by them, or give a spin lock back by one, got wrong answers. We had said that no runtime can see them.
It need not: it is enough that nobody sees a store before those that came ahead of it. A flag could overtake its data in five ways.

1. An owner lends a page as it is, with stores that have not been published.
2. A publication is many messages, and a reader can act on one before another has come.
3. A reader fetches a fresh page, and keeps its stale ones until it synchronises.
4. An update, or a neighbour's fetch, changes a page that the reader has mapped.
5. A neighbour sees the store in the image at once, while the data is still in a private copy, or passes it on.

## The options

| | Why not, or why |
|---|---|
| Lend a page only as of its last publication | It needs a twin of every page that is written, and closes only the first way |
| Publish for a page's writers before lending it, and take stale pages at every fault | Every stencil pays, and the last two ways stay open |
| Trap the loads in polling loops | Compilers copy a loop's first load out of it, and a load need not be in a loop |
| Protect the page of a spin lock that is held | It mends spin locks alone |
| **Keep every store in a private copy, and publish while all others stand still** | It closes all five, with parts that exist: copies between sections, and the interrupt that holds ([740](740-openmp-without-guesses.md)) |

`crates/lockclock/src/runtime/ordering.rs` does that before each call, and when a thread has 32 MB of copies. The node's protocol does not change. It also puts sequentially consistent stores in
one order for all readers.

## When

It cannot be every program's default. On four posed nodes, at a load of 135 on 32 cores, one run each:

| | Unordered | Ordered |
|---|---|---|
| A step of `solver --planes 202 --side 64`, four threads | 179 ms | 230 ms |
| `sort --parallel=4` of 270,000 lines | 13 s | 36 s |

Each publication then takes two exchanges with every machine, so the cost grows with the job, and each page that is written is copied twice between publications.

So it is turned on by a sign that costs only speed when it is wrong. A loop that carries nothing from one turn to the next can be ended only by another thread's store, and
`atomics/polls.rs` finds those in the executable before the first thread starts. It wants a rest, a `pause` or a try of a lock in the loop, or else no branch but its last: without that, cycles that no run goes round twice
were found in most of Debian's libraries that we tried. Libraries are not searched, since a large one often has such a loop that never runs. For those, and for loops of
other shapes, stores are ordered once a thread has been seen to spin twice, or to yield or try a spin lock in vain eight times. What was stored before that moment can still be seen out of order.

## What is left

- A program that looks at a flag now and then, and never waits for it, gives no sign. Nor does GNU `sort`, whose race is between two mutexes. `LOCKCLOCK_STORES=ordered` cures both, but nothing in their
  code or their behaviour differs from that of a program with plain stores alone, until the wrong value has been read.
- With `continue`, stores are never ordered: a section would be saved in parts, and a holder that died would hold the others for ever.
- Two changes of one word that race are still merged byte by byte. A diff does not know how wide a store was.
