# Carrying debts where unlocks wait

[Debts travel](3440-debts-that-travel.md) only where unlocks run ahead. Under `continue` a gap could name a release that then dies with its node, and would wait for ever.
But a release that is saved cannot die. So a token could wait just until its debts are saved, and then carry them.

That was built in `f1b11cd29`, and taken back in `9bf5ad361`. A token that must drain first sends no debts: a try could send it home, and they would come unasked.

| Under `continue`, on 16 nodes that are 20 ms apart | Gate | Carried |
|---|---|---|
| Round trips for a move, in the simulator | 4.79 | 1.10 |
| Stock, in the simulator, sections a second | 126 | 219 |
| The same with `--traded 1` | 109 | 158 |
| Stock on real processes, once | 83 | 141 |

An earlier form of it passed 3,600 seeds with faults, ledgers and disks, in which 438,000 debts were carried. It has a planted bug, an unsaved release that is named, and a story that catches it.

## Why it was not kept

- Scattered records then send 2,290 bytes a section under `continue`, where `budgets.rs` allows 2,260. They take fewer round trips, 2.96.
- Two stories of `debts.rs` need a token that waits at the gate. They would need a debt that is too wide to carry, and fail as they are.
- No recorded job and no random program had run with it, and `continue` has the promises that are easiest to break.

To go on, try carrying only if another node was waiting at the unlock. That should leave scattered records as they are, and still serve a hub.
