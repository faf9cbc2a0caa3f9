# Tables that are rewritten

`marchenko`'s first machine sent 9.8 GB, and each other 0.1 ([1660](1660-four-more-programs.md)). A table was [relayed](290-which-mechanisms-stay.md#relays-kept) only when it was first read.
After two iterations every node had subscribed to it, as to a halo, and the owner sent each a diff of nearly every byte. Any inversion that updates its model has this shape.

| Option | Verdict |
|---|---|
| Pass the diffs along a chain | Not built. An update would no longer come from its writer, on which pauses, markers and acknowledgements all rest |
| Readers do not subscribe to long runs | Not built. A reader cannot tell a table from a large halo, and would fetch only as it faults |
| **The owner sends notices, and relays the fetches that follow** | Chosen. It needs no new message, and a subscriber already fetches at a notice |

A block is part of a table if three nodes subscribe to it and none writes it, half of a sampled page has changed, and the same goes on 1 MB away. So halos and sparse changes keep their diffs.

| `tests/programs/openmp/inversion.c` with 32 MB, 8 iterations, 12 emulated nodes, `--link 2ms,200M`; once, at a load of 105 | Before | After |
|---|---|---|
| MiB that the first node sends | 2,519 | 580 |
| And each other | 17 to 32 | 163 to 224 |
| Seconds | 26.6 | 14.4 |

The least for the first node is 256 MiB.
