# A saved section in four hops

## The problem

An unlock of a quiet lock waited for its home, the backup and the way back: five hops for a section, and five packets. [A witness](119-witnesses.md) answered in two, but only for tokens that stay.
[An earlier try](2731-arrays-of-records.md) for all tokens gained nothing, since a home hears of a save only at its backup's next tick, and no release could be witnessed over an unsaved one.

## What was built

- **The witness gets what the token brought unsaved,** merged with the new release. A record that is rewritten costs no more for that.
- **A home that shares a shard with the releaser is the witness itself.** The two were a fatal pair already, so this is [the rival of entry 5](05-rivals-on-the-wire.md) without its price. It costs one small message and no copy. Among five machines or fewer every home is such a partner, and among eight, three of the other seven.
- **The last two hops wait for company.** The copy to the backup waits up to one tick, and its answer up to eight. Whoever comes to wait for that save sends an `Await`, which takes both along.
- **A node turns to another partner** when one owes eight answers more. So no lock waits for the failure timeout of its backup or of a witness.

A lock that is in demand still has its releases saved together. So have a node's first 64 sections: with no traffic to ride on, a deposit sends seven packets.

## What it gives

| The simulator, for a section | Round trips | Packets | Bytes |
|---|---|---|---|
| 200 packed records on 8 machines, before | 2.3 | 6.3 | 1,370 |
| after; most of these tokens stay, and are passed on | 2.23 | 6.4 | 1,460 |
| 1,000 quiet locks, 16 workers on 16 machines | 1.95 | 5.0 | 1,350 |
| on 256 machines, with their heartbeats | 2.00 | | 1,505 |

Thousands of sections a second. On 32 cores it is `bench records --nodes 8 --workers 64 --skew 0.5 --on-failure continue`, and on [64 real machines](2922-saved-sections-on-real-machines.md) one run of 2,048 workers.

| | 32 cores | Median unlock | 64 machines | Median unlock | Packets | Bytes |
|---|---|---|---|---|---|---|
| no deposits | 138, 137, 138 | 223 µs | 106 | 7.0 ms | 5.1 | 1,460 |
| only where the home is a partner | 153, 139, 143 | 205 µs | 122 | 6.1 ms | 4.9 | 1,430 |
| for all | 132, 136, 140 | 201 µs | 128 | 4.2 ms | 4.7 | 1,720 |

The machines' first row is an older build, and was still warming. Their speeds drift by more than the last two rows differ, but the slowest 1% of unlocks fell from 55 and 53 ms to 36.
Where a node's processor is the limit, a third machine as witness costs about 5%: it is two more messages, one with the bytes.

## Testing

Four new planted bugs have stories in `deposits.rs`, and so has the gap that a token brings. One older story failed: a resting token kept only one and a half times its last section, which was one byte, so a counter's carry made its next grant lazy.
It now keeps 64 bytes at least.
