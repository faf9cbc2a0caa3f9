# The pattern of a saved section

## The problem

A quiet section waited for five hops, each a packet of its own: acquire, grant, release, append, saved. 64 machines [could just make](462-the-peak.md) 300,000 a second, and the bare messages made little more.

## The question for real machines

On 64 machines of 4 cores, what do the bare messages of each pattern reach? Does one stream between two machines add enough to a fixed witness to pay for a relay between a machine's nodes?

The program was `wire_floor.c` with each pattern added, and 2,048 workers. These are single runs of 4 s, on virtual machines whose traffic goes through tunnels. The slowest machine made a tenth to a third of the mean.

| Pattern | Nodes | Packets | Processor µs | Peak a second | Made of 300,000 offered |
|---|---|---|---|---|---|
| the chain | 256 | 4.95 | 475 | 201,000 | 174,000 |
| a fixed backup | 256 | 4.76 | 445 | 210,000 | 189,000 |
| a fixed witness | 256 | 4.77 | 391 | 257,000 | 227,000 |
| and releases wait 1 ms for each other, and the return 10 ms for a packet | 256 | 3.99 | 392 | 259,000 | 233,000 |
| the chain | 64 | 4.61 | 430 | 203,000 | 192,000 |
| a fixed witness | 64 | 3.36 | 286 | 302,000 | 265,000 |
| and releases wait 1 ms | 64 | 2.81 | 286 | 290,000 | 266,000 |
| or the return waits 10 ms | 64 | 2.71 | 267 | 309,000 | 257,000 |
| both | 64 | 2.16 | 255 | 299,000 | 261,000 |
| both, with 30 ms | 64 | 2.01 | 247 | 294,000 | 266,000 |

A packet costs about 100 µs there, nearly whatever it holds. The witness gains 28% as 256 nodes and 49% as 64. No pattern held the offered rate: with so few workers the slow machines fell behind, and every p99 was about 2 s.

## What was built

| Rule | Why |
|---|---|
| Every release goes to [the witness](119-witnesses.md), nested and empty ones too, under `stop` as well as `continue` | nobody then waits for the chain, so its messages can wait for company |
| A token says how far its releases are witnessed, and the witness is sent only those after that | otherwise scattered sections would send each other's bytes again and again |
| Most nodes are their witness's witness | answers ride on releases |
| The token rests at its node until a packet goes to its home | see below |
| A token that goes straight on takes along the duty to submit | else the home could not grant until the first node's lazy message had come |
| An append waits 40 ms, and word of its saving 300 | with over 2 KB unsaved, or anyone waiting, both leave at once |

The bare patterns have no locks, and so hid a cost. At Zipf 0.5, a section often asks for a token that has yet to return. Had the return been queued in the link, the home would have to send for it: two hops and two packets more.
A token that rests in the engine goes straight to the asker, for one of each.

## Counts

From `crates/sim/tests/packets/`: real nodes 1 ms apart, 8,192 workers, 20,000 locks at Zipf 0.5, 300,000 sections a second, with every acknowledgement and heartbeat. The records are packed, so that the nodes can be warmed quickly.
Hops are the mean time from the acquire to the unlock's return, so they include waiting for the lock and for company.

| | Packets | Wire bytes for each changed | Hops |
|---|---|---|---|
| 64 nodes, before | 5.08 | 4.4 | 5.04 |
| 64 nodes | 2.60 | 4.7 | 4.64 |
| 256 nodes, before, and not quite warm | 5.43 | 4.5 | 5.16 |
| 256 nodes | 4.12 | 4.7 | 4.96 |
| with rests of 300 ms, not kept | 4.07 | 4.5 | 5.09 |
| with releases that wait up to 4 ms for the witness's last answer, kept | 3.79 | 4.7 | 5.48 |

Putting distant timers off to a multiple of 8 ms, with that last change, cut the timeouts of 256 nodes from 1.6 to 0.46 a section.

With `--copies 3` a node has two witnesses, the other copies of one of its shards. 16 nodes at 75,000 a second then take 2.69 packets and 4.61 hops.
At first a packet to either witness took the waiting releases along, and so sent one to the other too: 3.44 packets and 4.13 hops.

## What it costs

- A lock that another node released in the last 40 ms may take three hops to get, and not two. Its unlock gives that hop back.
- A barrier just after a section waits for the chain, which its unlock used to do: 22 hops in the golden trace, where it took 20.
- The bytes cross the network four times, and not three.

## Not built

**One stream between two machines.** By the first table it would save four nodes on a machine about 135 µs a section. But most packets would then cross the loopback at both ends, which is over four more a section, each with a wake-up.
We estimate that at 100 µs. A cluster of 256 machines could gain nothing by it, and one node to a machine has it already. So **256 real machines would get the rows of 256 nodes**, and not 2.6 packets.

**Witnesses with `--data` or `--cache`.** Those jobs keep the chain and its five hops. A witness would need a log of its own, and a sync takes longer than the hop.

**Leaving out the unsafe releases that a token brought.** No single death could lose one. But two machines that share no shard could, and the job would have to stop for a loss that it survives today.

## What the simulator found

A token learnt from its successor's entry that a release was saved just as it left, and so sent the witness nothing. The unlock that waited for that answer was never woken. It took 250 seeds with shrunk limits.
Later seeds found two more. A message to the node itself, made while the outbox was being sent, lay until the next input. And a node that had asked for word of a release
never submitted it when the token brought it back.

## Processor time

The aim was to halve a section's, and **it is missed**. On eight cores the nodes' own code takes 35% and their kernel 23%, and the workers' 19% and 14%. No function of ours has 1%, [as before](460-one-quiet-section.md).
The witness saves packets, but adds one encoding and one decoding of the bytes.

These are three alternating turns of `benchmarks/compare.py --seconds 4 uniform`, with `quick` builds and no warming, on one machine. Its host disturbed the last two turns of `2dfdf1d8`, and the last of `25a82494`.
Redis and the floor are from the newer build's turns.

| Thousands of sections a second | `2dfdf1d8` | `25a82494` | Redis with a replica | `wire_floor` |
|---|---|---|---|---|
| `records`, 32 cores | 99; 62; 76 | 107; 99; 82 | 87; 83; 68 | 268; 248; 243 |
| `records`, 8 cores | 59; 50; 44 | 58; 58; 52 | 50; 41; 48 | 266; 267; 234 |
| `scatter`, 32 cores | 63; 63; 60 | 69; 67; 68 | | |
| `hot`, 32 cores | 14.4; 14.5; 13.4 | 12.2; 12.9; 13.3 | | |

On eight cores a section takes 143 to 159 µs, where it took 139 to 187, and the floor 28 to 32. So it is five times the floor, and makes 1.2 times Redis's sections. Where packets are cheap, `records` gains nothing beyond the noise, and `hot` loses a tenth.
