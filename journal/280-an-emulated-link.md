# An emulated link

**The problem.** Real programs are slow across machines because they wait for round trips one after another, and posed machines
hide that: their round trip is tens of microseconds. `benchmarks/far_apart.c` could add a delay, but needed user namespaces and
a TUN device, had no rate, and carried every packet through one spinning thread.

## Where the delay is added

Only the last was built. The others were set aside by argument.

| Option | Why not, or why |
|---|---|
| `tc netem` in a user namespace | The truest, since TCP's own windows take part. But clusters and containers often forbid user namespaces, and the module may not be loadable |
| A relay in the launcher, for each address | Nodes stay unchanged. But each packet is copied through the kernel twice, and wakes one more thread on a machine whose cores the job fills |
| The sender holds its packets back | A node that is busy or paused would also hold up packets that had already left it. And a receiver's rate cannot be kept |
| **The sender dates each packet, and the receiver holds it** | No process stands between. A receiver that is late takes the packet late, as it would a real one |

The event loop's timeouts are whole milliseconds, so a `timerfd` wakes it. A machine's rate is shared by its nodes and its warden
through four words of shared memory. Small packets pass large ones, as under Linux's fair queueing; with one queue, a heartbeat would wait behind all the bulk.

**What it leaves out.** Loss, jitter, TCP's slow start, the nodes' handshakes (one round trip for each pair, at the start), and the processor time
that a real interface costs. Packets are 8 bytes longer, which `wire_bytes` counts.

## How exact it is

These ran with the `quick` profile, on 32 cores at a load of 34.

| Run | Expected | Measured |
|---|---|---|
| `bench records --nodes 3 --workers 3 --link 2ms`: the median acquire, which is one round trip | 2 ms and the work | 2.24 ms |
| `model` sends 1,027 MiB to one other machine, at `--link 2ms,200M` | 5.1 s and the filling | 5.85 s |
| The same at `--link 2ms,50M` | 20.5 s and the filling | 20.93 s |

## Beside four real machines

Four rented machines of four cores ran `2dec6c4` with the `quick` profile. Over TCP their median round trips were 2.3 to 3.5 ms at first,
and 1.5 to 3.1 ms two minutes later. One connection carried only 37 to 60 MiB/s, less where the round trip was longer, so a window may have
been the limit. Then each machine posed all four, with one thread on each. These are single runs, in seconds from launch to exit, and every digest agreed.

| | Real, first | Real, later | `2ms,200M` | `2.8ms,200M`, on two machines | `2.8ms,50M` |
|---|---|---|---|---|---|
| an empty barrier, the median in ms | 1.61 | 1.11 | 1.17 | 1.64, 1.59 | 1.54 |
| `solver --planes 202 --side 96 --steps 120`, `restart` | 29.3 | 21.6 | 26.8 | 31.0, 31.5 | 33.3 |
| `gradient --shots 32 --batch 16 --samples 350`, `restart` | 11.6 | 9.4 | 10.9 | 12.3, 12.9 | 12.8 |
| `survey --team 1 --shots 8 --steps 600`, `--run-ahead` | 10.8 | 7.0 | 7.3 | 7.0, 9.1 | 7.7 |

By its barriers, 2.8 ms matches the first real runs and 2 ms the later ones. Paired so, `--link` is 6 to 24% slow on `solver` and 6 to 16% slow on
`gradient`, and from 35% fast to 5% slow on `survey`. The real runs differ by 24 to 55% among themselves, so that is as near as this check can tell.
`survey` mostly computes, and shows the processors' moods more than the network's.

With four threads on each machine, the real ones took 21.8, 6.1 and 4.6 s. Posed at `2.8ms,200M` on four cores in all, they took 22.8 and 24.0, 6.5 and 9.4,
and 6.0 and 9.3 s. So a program that waits for round trips can be judged on too few cores, and one that computes cannot.
