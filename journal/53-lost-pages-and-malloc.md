# `malloc` and a page that died with its worker

## The problem

A thread rewrites a block until its page is exclusive, and dies. Another frees the block, `malloc` deals it again, and the job
stops for a lost page. The program has touched nothing that was lost, and cannot choose what it is dealt. A seed had shown
this, and the answer then was to [excuse it in the oracle](50-independent-check.md#a-seed-that-was-excused).

Writing the test showed a second way in. A block that has never been used can lie on the same page as the dead thread's.

## The options

Only the last was built.

**Give the page back to its home** when a rewrite covers all of it. That does nothing for small blocks, and a pointer
left dangling would then read something.

**Track which bytes of a lost page have been written since.** A fault is for a whole page, so a load from a neighbour's
lost bytes could not be told from a load from the new block. That would be old data, shown as good.

**Deal another block.** A used block is already fetched and counted as written before `malloc` returns it. That fetch may now
be refused, and the allocator then gives the block up and takes the next. The page stays lost, so whoever touches it still
stops the job. The price is address space, which is taken off the books of `--memory`.

For that, a home no longer stops the job for a fetch. It answers `Lost`, and the node that asked knows whether its worker
can do without. With `--on-failure continue`, a fresh block's first and last pages are tried too if it shares them, once for
each page between two synchronisations.

`tests/programs/threads/bequest.c` has a large block, a small one and a fresh neighbour. All three stopped the job before
cc23d47, and none does after it. Its dangling load stops the job in both.

## The oracle

It had accepted a stop for any page with one unlocked write by a dead worker. `oracle/tenure.rs` now has the whole rule: that
worker brought writes on the page to two barriers or more since anyone else loaded or stored there, and no write to it was
ever saved. A rewrite excuses no stop at all, and may be refused only for such a page.

One seed in 63,000 had reused a lost page. Programs now end by freeing and reusing a dead neighbour's slab, and 10,000 faulty
seeds have about a hundred refusals. With pages made exclusive at their first publication (`exclusive-too-soon`), 51 of 1,993
faulty seeds fail, all by the new rule.

Writing the rule down found two places where the system fell short of it. An offer of a page went on counting after somebody
else had used the page, whether on the same node or on another, so one more barrier could make it exclusive. Both now start the
count again. Seeds do not find these: 20,000 passed with both fixes taken out. The first is a story in `scripted/exclusive.rs`,
which fails without its fix, and the second has none. Seeds also miss a home that ignores [old copies](51-old-copies.md), as before.
