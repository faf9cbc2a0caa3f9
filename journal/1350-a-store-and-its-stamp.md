# A store and its stamp are one step

A store over held-back bytes must beat them whatever its value ([822](822-stores-over-held-back-bytes.md)). Outside a section the node finds stores by comparing, so it has to be told of this one.
That took two steps, the store and a `Rewrite`, and both of their orders lost saved data.

| Design | What happened |
|---|---|
| Stamp, then store (0.3.1) | A kill in between left the old bytes with the latest stamp. A thread that fills a buffer is there a third of the time, and 4 runs of 4 failed |
| Store, stamp, and store again if the word has changed (127f5fb1) | Ordered stores were shown before the stamp, so another thread could answer, and the second store undid that. 5 runs of 5 failed, with no fault |
| Let the store wait for the unlock | Not built. It brings back the deadlock of a lent buffer that 822 mended |
| `Request::Overwrite` carries the bytes | **Chosen.** The node puts them in the image and the frame in one step. 288 kills left no old word, where about 96 would have, and the case of the second design passed 652 rounds |

The request is sent by `Worker::store_unlocked`, in place of its store to the image. So it leaves exactly when any other store of that worker would become visible, and ordered stores need no rule of their own.
It replaces the `Rewrite`, so a store costs no more requests than it did. The old order also stamped the bytes when the emulator then refused the instruction, and skipped a page that no other node had ever had. Neither can happen now.

## Why the simulator had missed it

Its threads never stored over held-back bytes: the oracle took that for a race. They now do, as the runtime does (`crates/sim/src/world/watch.rs`). Random programs seldom get there, 7 times in 3,000 seeds with faults.
So a story kills the storer after each event of one store, and two planted bugs show that it sees both a stamp that comes early and one that is missing.

Two seeds of the next 12,000 then never ended. A third thread loaded such bytes while their holder waited for it, which is the wait that 822 left. A random program gives up such a load,
but had looked only at each byte's latest write. The simulator had also counted each deadline of that wait as progress, and now reports the hang.

## What still stamps old bytes

`malloc` does, for a block that is dealt again, and `sem_init`, for the count. In both the old contents are dead, so a death before the first store brings back nothing that a program may read.
