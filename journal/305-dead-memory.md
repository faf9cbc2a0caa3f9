# Dead memory is never moved

## The problem

Imaging codes `calloc` their work arrays for each batch of shots, and `free` them after it. A used block was counted as written in full
when it was dealt again. So `main` recalled every page from the thread that had last written it, filled it with zeroes, and sent those out.
A block of over 256 MB could not be dealt again at all, and the nodes kept its bytes until the job ended.

`tests/programs/threads/batches.c` does just that. Six batches of 100 MB on three nodes sent 1,786 MB in version 0.2, under `stop`.

## What makes it hard

Nothing is ever quiet. Other nodes read ahead into a dead block, and claim its pages on the way to their own. A lock keeps its bytes in its
token and at its home until it is written back, and a section that is still open may repeat them at any later time.

| Option | Why not |
|---|---|
| Never deal an address twice, and only collect the garbage | A job that frees 1 GB in each batch uses up 16 TB of addresses in 16,000 batches, and its workers' page tables grow all the while |
| Discard after a round, when all locks are written back | The round sends the dead bytes, and open sections and tokens still have them after it |
| A publication of zeroes, block by block, with a dead recall | It needs a stamp that is later than bytes which the freeing node has never seen. A sparse block of 32 GB would cost 131,072 messages |
| One pass, in which each node clears what it has | A page that is lent or offered meanwhile reaches a node that has had its turn |

None of these was built. Each failed on paper.

## What we chose

There are two passes (`node/agent/discards.rs`). While a page is *frozen* at a node, that node takes in no byte of it, and neither borrows nor claims it.
So the order in which nodes have their turns does not matter. Each answers with its time, and the latest becomes the page's *tombstone*. Locks are
left alone: their dead bytes are dropped where they would enter a page. An owner gives its pages up by an ordinary surrender that has no bytes,
so its writers are paused and its offers settled as always.

The heap gathers dead blocks and discards them together, so a batch pays once. Pages that no other node has ever had are cleared on the spot.
A block that was freed before its thread synchronised or made a release is still dealt again as it is, which needs no footprint.

A checkpoint must drop the pages that it has of a discarded block. The worker first named the whole block as written, but then a sparse 32 GB would have been read.
Now the homes name the pages that they knew of.

## What it gives

These are single runs of the `quick` build under `restart`, on four posed nodes. The machine had a load of over 100, so only the bytes are to be trusted.

| | Before | After |
|---|---|---|
| Deepwave's kernel, 2 batches of 16 shots, 8 threads, `--link 2ms,200M` | 744 MB sent, 23.9 s | 115 MB, 8.3 s |
| `gradient --shots 32 --batch 16 --samples 350`, 16 threads | 107 MB | 49 MB |
| the same with `--stack 1` | 157 MB | 120 MB |

`batches.c` sends 75 MB where version 0.2 sent 1,786. We take the rest for live pages that a thread reads ahead into its neighbour's part, since a program with one
writer sends 1.2 MB for each gigabyte. That one allocated, wrote and freed 1 GB in each of 1,000 batches, on three nodes under `stop`. Its writer's node had 38 MB
beside its image after the first half minute, and 37 MB at the end.

## What went wrong

The simulator found two bugs in this. A page that was cleared on the spot stayed owned, but no longer counted as having memory.
A lock's bytes then entered it unseen by the next discard. And `main`'s node stores a release's bytes straight into pages that no other node has had.
A discarded page can be such a page again, so that way in needs the tombstone too. Ordinary programs had missed both: it took some that did little but discard.

A surrender kept room for all its pages' bytes, even if it had none. So the first discard of 1 GB made its owner's heap grow by 1.3 GB.

The new programs also found a livelock that has nothing to do with discards. An offer dismisses a page's other writers, so writers that had evicted their copies
declined it in turn, for ever. A declined page is now offered again only once it has been written.
