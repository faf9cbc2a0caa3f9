# Going round a stalled path

## The problem

Paced at 300,000 sections a second on 64 machines, the 99th percentile wait was 0.9 to 3.3 s. The timelines showed why:
every few seconds the rate sagged for a quarter of a second, a second or three, and the backlog then took many seconds to
clear. A probe found single paths between two machines stalling for that long. One of 2,016 paths sounds harmless, but a
busy lock's token soon crosses it, and every worker that wants the lock then piles up behind. With barriers, all do.

A link could only send again down the same path, and first did so after 250 ms ([15](15-lazy-acknowledgements.md)).

## Noticing

Acknowledging promptly doubles the packets. But a node has four links to each machine, about half of its packets draw an
answer at once, and any of those proves the path. So doubt is kept by machine (`link/paths.rs`), and only a path that has
gone unproven is pinged.

## The options

**Go round as soon as a ping is late** (557b3a0), after 20 ms and two round trips. It lost. On 64 machines, single runs:

| paced at | | p99 wait, ms | detours begun | datagrams a section |
|---|---|---|---|---|
| 200,000/s | no detours | 22 | | 7.8 |
| | this | 114 | 33,969 | 8.4 |
| 300,000/s, more than the slowest machine could do | no detours | 3,390 | | 6.8 |
| | this | 5,440 | 26,434 | 7.2 |

The wrong guess was that a late answer means a stalled path. On that rental it nearly always meant a stalled *machine*: a
few hosts were taking up to 8% of the time from their guests. Every node then sent that machine all its packets twice,
just when it was behind. (That build also fetched more, for another reason: see [09](09-early-loans.md).)

**Send a scout first** (e9c3c6e, kept). After 40 ms a ping goes straight. If it is late, a second goes by way of a third
machine, and packets follow only if that one is back first. A stalled machine gets nothing but pings, ever fewer. On 32
machines, single runs:

| | | sections/s | p99 wait, ms | detours begun | packets sent again | datagrams a section |
|---|---|---|---|---|---|---|
| flat out | no detours | 249,100 | 50 | | 198,525 | 6.2 |
| | scouts | 254,000 | 42 | 157 | 6,560 | 6.3 |
| paced at 150,000/s | no detours | | 40 | | 72,328 | 6.1 |
| | scouts | | 34 | 294 | 10,165 | 6.4 |

That rental had no stall of a second in either build, so these show the cost more than the gain; and the builds differ in other ways too.
[Entry 140](140-the-figures-of-0.1.md) has the runs on 64 machines. In the simulator, twenty sections across a dead path
take less than 200 ms in all.

## Decided on paper

- **Both ways at once.** During a detour packets still go straight too, so a dead relay makes nothing worse.
- **Only small packets.** Bulk stays on its connection, and what is behind it waits.
- **A path that stays dead still costs a machine**, as before. Carrying on by detour would keep its workers, but with no
  slack: the next fault would find a job that is already limping.

## What it broke

A test of real processes mended its cut as soon as a deposit returned, taking that for proof that a machine had been
dropped. Now the deposit gets through first. The test mends only once a machine is gone (835804b). In the simulator a
*cut* stops detours too, so that the scripted races stay what they were; a *stall* is the new fault.
