# Three rivals on the wire

Commit 85a6270 has all three as switches, so that one build ran both sides. Each figure is one run of 5 to 10 s on 64
four-core machines as 256 nodes, within eight minutes on the second rental (see [04](04-busy-locks.md)), whose floor was
about 509,000 a second. Every answer was right.

## UDP or TCP for lock messages

`records --layout spread --skew 0.5`, 8,192 workers.

| | sections/s | median acquire, ms | wire bytes per changed byte |
|---|---|---|---|
| UDP | 247,000 and 241,900 | 9.3 and 9.7 | 4.67 |
| TCP | 138,600 | 18.7 | 6.57 |

A pair of nodes exchanges about 20 messages a second, too few for TCP to batch or to piggyback its acknowledgements.
UDP stays.

## "Saved" from the backup, or the releaser as second copy

In the rival, the home answers as soon as it has a release from another machine. The releaser keeps the bytes, the
home feeds its backup every 20 ms, and the backup's word rides on later messages.

| | sections/s | median unlock, ms | median acquire, ms | wire bytes per changed byte |
|---|---|---|---|---|
| from the backup | 247,000 and 241,900 | 12.7 and 13.2 | 9.3 and 9.7 | 4.67 |
| releaser as second copy | 255,200 | 8.8 | 9.9 | 4.60 |

Unlocks are a third shorter, but throughput gains 4%, which is inside the drift. The hope had been one packet in five
saved. A node's shards have their backups on eight other nodes, so that repair is parallel, and 20 ms gathers only two
or three releases for each.

The price is in safety. Now a loss needs both machines of one chain. In the rival, *any* two machines that fail together
can take a confirmed write with them, and nobody would know which. That is not worth 4%.
[A witness](119-witnesses.md) later gave two hops without that price, where a token stays.

## Pushing a lock's bytes, or fetching them on a fault

| | always fetch | by size (kept) | always push |
|---|---|---|---|
| `records --skew 0.7`, sections/s | 84,600 | 117,700 and 100,200 | the same as by size |
| `scatter`, sections/s | 152,000 | 157,300 | 115,000 and falling |
| `scatter`, wire bytes per changed byte | 5.0 | 5.1 | 77.7 |
| `hot --ring 1M`, sections/s | | 194 | 264 |
| `hot --ring 1M`, wire bytes per changed byte | | 31.6 | 273.8 |

A grant pushes up to 1 KB plus twice what the lock's last section changed, and beyond that only names pages. It is at
or near the better side everywhere but the ring, where both are poor: each holder needs only the newest record, but has
to have the whole page that it lies on, and waits a round trip for that inside the section.
