# 1823. Rounds without barriers

A soak under `auto` with no barrier grew a node's heap from 329 to 733 MB in 15 minutes, with constant data. Its program was not kept, so three others stood in for it. Each has 20,000 packed records, which are 6 MB.

- **A lock keeps every byte that was written under it,** until it writes back. With nested locks, or a buffer that passes from lock to lock, that tends to the number of locks times the data. A sweep counts only what a node keeps as a user, so nothing bounded it.
- **A diff has a layer for each stamp,** until the low watermark passes. That moved only at rounds, and a worker's floor only at its questions to the registry. This is bounded, but by tens of bytes for each byte.

| Option | Verdict |
|---|---|
| Write back when a home's locks outgrow a budget | Not built. A large image under its tiles' locks would then cross the network again and again, as pages |
| Write back only the wasteful home's locks | Not built. The watermark would stay |
| Ask for a round when a sample of 64 diffs shows over 8 MB, and over half, to be overwritten, nested or mere stamps; or after 131,072 writes to pages | **Chosen.** Locks that keep only their own data ask for none |

The heap of one of three nodes, in MB, at each eighth of a run. These are single runs of three ranks, in the `quick` profile.

| A section | Sections of each rank | Before | Now |
|---|---|---|---|
| transfers between two records | 200,000 | 95, 139, 183, 211, 245, 283, 317, 343 | 105, 114, 115, 117, 137, 127, 139, 130 |
| also adds to one of its rank's 16 counters | 200,000 | 64, 89, 109, 127, 135, 155, 167, 177 | 81, 85, 96, 102, 104, 106, 106, 108 |
| adds to a random word of its record | 1,000,000 | 114, 146, 166, 179, 185, 189, 193, 195 | 134, 176, 196, 200, 200, 203, 204, 206 |

The last gained nothing. It has only stamps to waste, and the watermark lags two rounds behind.

**Left.** A token that stays at a node keeps its last section. A rank that wrote 128 KB under each of 4,096 locks in a row took its node to 700 MB, where it had been 1,160. Only the sweep bounds that.
And a home sees only its own locks, so among many nodes each may keep about twice the data that moves between locks.
