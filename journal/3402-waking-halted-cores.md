# Waking halted cores

**Problem.** `bench hot` under `continue` once made 361 sections a second on 64 virtual machines of four cores, with none in a quarter of its ticks. 0.2 had made 2,700.
**That figure was not reproduced,** and that rental's stolen time is not known. What follows rules out the release and lost packets, and finds a cause of the same kind. All builds were `quick`.

## What it was not

On a quiet rental, a bare UDP token went round all 64 in 85 ms, and lost none of 16,000 datagrams. Each row is one run of 0.5.0, of 10 or 15 s. None had an empty tick.

| | Sections a second |
|---|---|
| as it is | 2,622 |
| `--mtu 1500`; four nodes to a machine; `--ring 1M` | 1,907; 1,394; 780 |
| 0.5% of all packets lost | 2,312 |
| four machines with eight busy loops each | 1,530 |
| four machines whose cores a real-time task takes for up to 60 ms at a time | 1,674. The bare token's round grew by 87 ms, and the lock's by 109 |

Pinning (`turns.rs`) is off with eight workers on four cores, so it was not that either.

**A wrong guess.** A lost token is sent again only after 250 ms, and 32 emulated machines that lost 0.3% had a tenth of their ticks empty. `199e8c611` has each token that is passed on ask to be acknowledged, which ended those.
But it made 2,096 in the row with loss above, and takes the simulator's sections over their budgets of packets: 7.2 for 6.6. `ae4670767` removes it.

## What it is

Eight other machines lay on crowded hosts. Most had about as much time stolen as they worked, though they were over 85% idle. Each turn of `tape` was timed by the processor's counter.
A turn wakes two or three halted cores, and there each wake-up waits for the hypervisor. The token visits every machine, so the worst set the pace: 64 machines with turns of 1.5 ms would make 600 a second.

| Mean turn in µs, four or five runs of 3 s | Best eighth of the threads | Worst eighth |
|---|---|---|
| as it was | 130 to 185 | 1,000 to 1,700 |
| the node and near waiters always spin, whatever their last spins did | 105 to 140 | 2,000 to 2,500 |
| that, with pinning and rehearsals | 105 to 180 | 1,400 to 2,900 |
| all on two cores, by `taskset` | 180 to 230 | 800 to 1,000 |
| **all on one core** | 190 | **480 to 580** |

On one core `hot` made 2,668, 3,082 and 2,940 there, against 1,484, 1,831 and 1,869 in turn.

## Chosen

A node *huddles* (`crates/node/src/huddle.rs`) while most of its workers stand in a line whose token has been away for 10 ms. It keeps to the core that it is on, they sleep there, and nobody spins.
A worker has its cores back before its program goes on, as in [2732](2732-a-busy-nodes-cores.md). A first version did that on any host, and cost a quiet one 8%: 3,430 to 3,800 for 3,944 to 3,978, with `--nodes 8 --workers 64 --link 3ms`.
So it is done only while the hypervisor steals a quarter of what the machine works.

| 64 machines, 4.6 ms apart, a tenth of their time stolen under load; in turn | With it | Without, by `--bind false` |
|---|---|---|
| `hot`, `continue` | 1,723; 2,070 | 1,559; 1,469 |
| `tape`, 500 threads, `--run-ahead` | 1,319; 1,265 | 602; 978 |

Its tests are of the decisions only, since no test can have time stolen. Nodes with over three workers to a core still pin, and took 440 µs for a median turn on the eight crowded machines.
