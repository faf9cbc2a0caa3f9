# Sealed pages: binding cells of any size

## The problem

A page could have 128 spans of four bytes or more, and each new one voided the page on every node. So a histogram's warm section sent 2,200 to 3,000 bytes for five, and 72% of the releases in `habits.c`'s stock were loose.
Stock is the hard case: its cells have two bytes, lie in a different order in each column, are first used under up to three locks, and have neighbours that threads write with no lock.

## The options

| Option | Why not, or what came of it |
|---|---|
| More and finer spans | Learning *S* spans on *N* nodes sends *S*² *N* of them, and each first use makes the page stale under the busy locks |
| A rule: first lock, stride and size | It cannot describe a permuted column |
| The first writer tells every node | Two messages to each node for each cell, while the gate holds the busy tokens |
| **The first user asks the page's home** | Chosen. Nobody takes an unknown byte for unbound, so nobody has to be told |

Only the last was built. `types/cell.rs`, `page/home/seals.rs` and `page/user/cells.rs` say why it is safe. Four things made it work for stock.

1. **Locksets.** Nothing says which of three held locks guards a cell, and a wrong guess would breach a page of 2,048. So a cell is bound to all three, and later uses narrow that, as in Eraser. Old knowledge is only stricter, so narrowing needs no notice either.
2. **A node's own cells.** Unlocked stores go through windows, and their publications send no notice. Otherwise the threads' own rows would have kept every page stale. Each round sends the notices late: a frame merges its stamps below the low watermark, and would then refuse the store that it had missed.
3. **Going ahead of a booking.** With one round trip for each cell (99a720a07), a depot's first section held its lock for 149 ms, and most sections of a short run are first ones. After one inquiry that follows the acquire, a byte that is in no cell is known to be up to date (c91ab0971). The median is now 24 ms, and the unlock waits for the answers.
4. **Cells outlast a breach,** as guesses. Bytes that several locks' sections only read become everyone's.

## What it gives

With 16 nodes, 20 ms and 15 s, once each, on a host with up to seven times as many busy processes as cores. "Before" is the round's start.

| | Before | After | Under `entry` |
|---|---|---|---|
| The histogram's warm section, on 8 nodes: bytes | 2,200 to 3,000 | 289 | 296 |
| Stock: loose releases | 72% | 2% | |
| waits for pages in an awaited section | 2.4 | 0.13 | |
| sections a second | 93 | 465 | 656 |
| the same under `continue` | | 276 | 271 |
| Bank: sections a second | 726 | 1,155 | |
| the same under `continue` | 302 | 319 | 1,154 |

Those have the round's other changes too. By itself, beside a build that had those, sealing took stock from 72% loose to 3%, and from 1.12 waits in an awaited section to 0.26. The host was then so crowded that the speeds were only 143 and 183.

## What went wrong on the way

- **Stock made 240 sections a second in one run, and 51 in the next.** A breach of one unsealed page took its sealed neighbours along, since scattered faults looked like a run. Each then counted as a failed seal, and was refused for seconds. Now only a scan does that, and the first failure is free.
- **A sixth of a small program's releases stayed loose.** A biased lock's release carried the unpublished bytes of its worker's own cell, and stores to copies from before the seal breached it. Such stores now leave at once, and such copies are taken back. That left 0.4%.
- **Records with read-write locks went from 1% loose to 47%.** The parts of one such lock looked like a crowd. They now count as one, and records that hold their mutexes are judged by the distance between those.

## What it costs, and what stands in the way

- **A record's first section waits twice more,** and each node is sent each cell once, at about 13 bytes. A run of stock is mostly that: it sends 7,400 bytes a section.
- **Each cell takes a fault and a question to the node,** where `entry` maps the page. An acquire could open the windows of its lock's cells, but the runtime has only four.
- **Sealing can be a wrong guess.** In `chores.c`'s tiles, the end of one tally of 56 bytes lies close to the start of the next, and each of its 25 counts becomes a cell. Its loose releases fell from 54% to 31%, and its bytes by a sixth, but a quiet section's waits rose from 3.9 to 4.6, and it made 193 sections a second for 206.
- **Bank under `continue` is no faster.** Its inner unlocks publish while the outer sections' bytes are held back, and its last unlock takes 250 ms, as before. Half of its releases stay loose. What breaches its pages was not found.
- **A cell that sections write under two unrelated locks** breaches its page. After two such failures the page gets spans again, and seals become ever rarer.

## A lock with many bound blocks

Each hand-over walked all of a lock's bound blocks. With over 16, its pages now stay foreign until they are wanted, and the token's departure closes only those. Twenty hand-overs of a lock with 100 blocks looked at 141, in the simulator. `--report` counts `blocks_followed`.
