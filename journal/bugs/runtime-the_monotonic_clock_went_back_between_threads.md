# The monotonic clock went back from one thread to another

A thread measured its distance from `main`'s clock by three round trips, and took the middle. On a flooded link that was 15 ms off, so a reading after a barrier was earlier than one before it.

No measurement can be exact, since a later message may be quicker than any so far. To ask `main` after each synchronisation would add a round trip to every barrier that a program times.
So each reading raises a word of the node's image, a node sends that ahead of its next message to each peer, and a thread whose clock is behind the word sets it forward. A job that reads no clock sends nothing more, and any other at most 10 bytes a packet.

Only holding the clock still at that word lost: a sleep would then seem shorter than it was asked to be. A thread now takes the earliest time that its measurement allows, since one that was ahead would move everybody's clock.
