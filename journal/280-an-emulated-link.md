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
