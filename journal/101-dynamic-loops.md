# Who runs a dynamic loop's chunks

## The problem

Seismic codes write `schedule(dynamic)` or `guided` for two opposite things. Over shots, which take seconds and vary,
it must really be dealt. Over the rows of a grid, as Devito and fdelmodc have it, dealing costs a lock for each row, and
sends each row's pages to another machine in every step. The call looks the same.

## The options

fdelmodc, 20 steps of 2,000 by 1,300 cells on 4 nodes, from launch to exit. One run each at a load of 31, before nodes had an image.

| | Seconds | Sections | MB sent |
|---|---|---|---|
| Always deal | 12.7 | 161,218 | 445 |
| Deal until the chunks prove short, then contiguous blocks for good | 1.8 | 57 | 166 |

Two more were thought through and not built.

- **Always blocks.** One slow shot holds up all that were set aside behind it.
- **Each thread starts on its own block, and offers the rest once it has found a chunk long.** This needs no agreement,
  and short loops would never take a lock. But a thread learns that a chunk is long only when it ends, and holds its block
  meanwhile. Stealing also gives a thread chunks out of order, and gcc's `lastprivate` goes wrong if any chunk follows the last.

## The choice

The second row. The verdict is reached under the team's lock, and every member reads it there before it leaves the loop, so
all agree without a further message. It is remembered by the call's return address.

Dealing moves pages, and that makes short chunks slow, which could keep a time step dealt for ever. So the time that counts as long starts
at 20 ms and doubles with each run of the same loop, up to a second. Those two figures are judgements, not measurements.

A loop that was once short stays in blocks, even if its chunks later grow long. It is then as well balanced as a static one.
`guided` is run as `dynamic`: its first chunks are so large that dealing them would misplace most of an array before any verdict.
