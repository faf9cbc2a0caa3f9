# Time crosses every hand-over, and reused memory is passed on

Thirteen wrong answers under `auto`, with no fault and no data race, had three causes.

## Time

Stamps decide which of two writes to a byte wins, so a write that follows another must be stamped later. A node learnt the time only from the bytes that it merged. But a lazy grant,
a release whose bytes stay in a private page, and a surrender all order two workers and bring no stamp. A block that was freed unread then went back to its old bytes.

Adding a stamp to each of those would have left the next such message to be found. Instead `Message::Time` goes ahead of *any* message to a node that has not been told the present time,
and a release carries its worker's. That is about 7 bytes in a packet.

## Memory that begins a new life

A store of the value that a worker already sees binds nothing. So all who use a block must agree on what it holds before its first store, although the program has no idea what that is.

| Where old bytes were left | Now |
|---|---|
| `malloc`'s fresh stamps stayed on its node, if it ran in a section or the job had `continue` or `entry` | the next unlock passes them on |
| an open section had bytes of a block that its own thread was dealt again | `Call::Renew` takes them out |
| an outer section had bytes of a block that an inner mutex had handed over | that unlock first saves the outer section, if it has bytes of the heap or a stack |
| the same, where sections must stay whole | after each synchronisation the page is sifted by its stamps, at its next use |
| frames on a shared stack were bound to whichever lock was held | they are published too, as unlocked writes |
| another thread had filled an earlier local array under some mutex | the stack's own thread has that mutex written back before it unlocks another |

Saving the outer section is the simpler of those two ways, and also ends the overwriting by the two shortcuts that store a section without stamps: large sections, and `main`'s private pages.
Those do not exist where sections must stay whole.

**Cost.** An inner unlock makes one more release if the outer section has written the heap. A large section with a mutex inside it is no longer stored as pages. With `continue`, a page of an outer section
costs a fault after each inner acquire. A thread whose stack another node has used publishes its frames at each unlock, and writes a mutex back when it goes on to another. Ranks pay none of that.

**Left.** With `continue`, the frames of a thread other than `main` are published only once their section is saved, by its next unlock. And the zeroes that `calloc` stores in a section go with that section,
as the program's own stores would.

**Tests.** The simulator has no heap and no stacks, so it found none of this. `lockclock-random --only lives` has programs that free blocks unread, store zeroes over unseen bytes and hand local arrays over.
Version 0.3.0 fails 30 of 40 of them, and they found the table's last row.

## Unlocked writes, in every job

`auto` did not pass them on with `continue` or `--data`, to spare the unlock their second copy. It now does, and the warning that stood in for that is gone.
