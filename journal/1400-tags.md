# Tags

Under `--consistency release` a write under one mutex must be seen after a hand-over through another. Version 0.3.1 did that by writing the first lock back before it took the second.
Three quarters of `survey`'s thread time was that wait, and no mutex could be biased.

Now a node tells a page's home once that a lock writes there, and the bytes move only if a node without the token touches the page after a synchronisation.

All runs are of four emulated nodes of four workers, with `--link 2ms,200M --run-ahead`. They are single runs on a machine at a load of 20 to 45, so the seconds show only large ratios.
The last column is the first commit with tags. [Entry 1401](1401-pages-that-many-locks-share.md) goes on from there. The gains only win back what 0.3.0 had under `auto`, but with POSIX's answer.

| Seconds; bytes a section | 0.3.0, `auto` | 0.3.1, `release` | Tags |
|---|---|---|---|
| `survey --threads 16 --shots 8 --steps 200` | 2.2; 1,062 | 9.2; 1,268 | 3.2; 1,067 |
| the same with `--passes 10` | 5.5; 616 | 47.0; 722 | 7.4; 646 |
| `survey --threads 16 --area 128 --shots 16 --steps 10` | 2.2; 933 | 12.1; 1,140 | 5.0; 1,035 |
| `one_record --threads 16 --own 1 --locks 4 --sections 400` | 0.09; 22 | 3.4; 1,127 | 0.21; 36 |
| `threads_scatter --threads 16 --sections 500` | 2.1; 1,280 | 5.5; 1,510 | 3.7; 1,369 |
| `threads_records 16 20000 0 6`: sections; bytes | 57,176; 801 | 10,004; 2,027 | 11,894; 2,436 |

## What was chosen

Only the second column was built. The others were rejected by argument.

| Question | Built | Not built |
|---|---|---|
| Who knows what is tagged? | Each node that has asked. The home lists those, and a pull asks just them | The token. A pull must then chase it along its queue, and it carries the set on every hop. The price of ours is one request from each node that writes a page |
| What is tagged? | Whole pages | Bytes. A mask is of use only if single accesses are emulated |
| When is a tag stale? | For the whole node, when a synchronisation arrives. That marks the workers' accounts as a write notice does, so seats and biases needed no change | For each worker, by a count that its acquire gives it. Whether a page is ready would then depend on who asks |
| Does a token wait for its own tags? | Yes, once for each page and node | It carries them, and its next node waits instead |
| Where do pulled bytes come from? | The lock's home, once saved. So one rule serves all three regimes | The node with the token, which is two hops shorter, but may have gaps, and bytes that a death would take back |
| A new epoch | Ends all tags, and writes every lock back before any page is served | Making them again from the locks' homes, which would spare the bytes |
| Must a pull's write cause notices? | Yes | All cachers know the tag, so it seemed needless. But a later write-back would change nothing and tell nobody, and the token would then leave those bytes out |

## What the oracle lost, and gained

It held that a publication shows all that its worker knew to *any* later acquire, even of a mutex that never leaves the reader's node. That is still checked for unlocked writes, and for those of the locks that the publisher has held,
which a publication still writes back. What it knew only through third locks now goes to those who synchronise with it, as in POSIX. That is also checked after a call for news, by which the runtime follows a pipe or a file.

`--relays` passed on the old code before tags were begun. It found one bug in them: a try was forgotten if a probe that had waited at the gate took the token away.
Planted bugs in the gate and in epochs need stories, since rounds and write-backs hide most of them. One that drops a retired licence's clock was caught by nothing, and so was not kept.
