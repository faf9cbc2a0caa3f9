# The node borrows a waiting worker's core

## The problem

With a worker on every core, which is the default on real machines, an empty barrier of two emulated nodes took 440 µs, and MPI's over TCP 14.
The node's thread has no core. It woke wherever it had last run, and went on spinning there against the workers that it had just released.

The floor is one datagram each way, which a prototype with no node passed in 8 µs. A node in a process of its own adds two context switches, and a request and a reply for each worker.

## Most of it was a fault of the emulation

Under `restart` each emulated machine has a launcher of its own, and so took all the computer's cores for its own. It believed that it had cores to spare, and spun.
We found that only because the first measurement of the design below showed no gain: it had never been switched on. Real machines never had this fault, so they do not get that part of the gain.

## The design

A worker that waits lends its core (`crates/sys/src/channel/loan.rs`). It pins the node's thread there, and yields. The node spins only during a loan, and ends it with its reply.
Each worker has a core that it returns to when it waits, but is never bound, so programs and their children see all cores. It spins for 20 ms at a barrier, and for 4 ms at a fault.
If other programs keep taking its core, it sleeps instead. The node also asks for a short time slice, so that a packet wakes it ahead of a worker that computes.

The alternative, that the last worker sends the barrier itself, was not built. Links, leases and publications would have to live in memory that the program can overwrite.

## What each gains

`benchmarks/data_path.sh`, with fewer steps of `halos`, on an idle virtual machine of 32 AMD EPYC cores, `quick` profile, `restart`. Three runs of each in turn. The middle columns include [1571](1571-a-halos-bytes.md).

| | Before | Machines share the cores, and workers yield | And loans | Rival |
|---|---|---|---|---|
| Barrier, 2 nodes of 4, µs | 383, 450, 438 | 91, 89, 37 | 66, 68, 72 | MPI: 11, 14, 14 |
| 2 of 14 | 661, 621, 578 | 78, 59, 87 | 105, 118, 110 | 14, 14, 14 |
| 7 of 4 | 532, 571, 552 | 199, 160, 156 | 175, 200, 292 | 55, 68, 71 |
| Region with a reduction, 2 of 4, µs | 610, 539, 670 | 218, 210, 97 | 248, 259, 258 | 12, 15, 15 |
| Halo of 1 MB, 2 of 4, µs | 2,952, 2,908, 2,924 | 2,561, 2,772, 2,391 | 1,732, 1,697, 2,110 | 290, 437, 427 |
| Step of `wave`, 2 of 14, ms | 20.4, 20.6, 27.3 | | 18.6, 19.0, 18.4 | 19.2, 19.7, 18.0 |
| 7 of 4 | 32.0, 24.0, 30.2 | | 22.6, 21.8, 20.7 | 20.8, 20.3, 19.0 |
| `solver`, 6 of 4, `--link 100us,1200M`, s | 12.6, 12.6, 12.7 | 11.8, 11.7, 11.4 | 10.6, 10.2, 10.5 | native, in an earlier set: 8.7, 8.7, 8.6 |
| `bench records`, 3 of 4, thousands of sections a second | 44, 55, 52 | 50, 47, 52 | 23, 23, 22 | |
| `bench hot` | 36, 42, 39 | 38, 41, 40 | 9, 10, 11 | |

So loans help where workers compute between barriers. They mostly lose to yielding on empty barriers and regions, though yielding once took 451 µs in an earlier set.
They ruin locks, probably because the node moves for every section. Workers therefore lend only after 32 arrivals at barriers with no lock or atomic between. The table is from before that rule.
With it, `373afac9` against `52aadb31`:

| | Before | After | Rival |
|---|---|---|---|
| `bench records` | 39, 39, 43 | 39, 41, 44 | |
| `bench hot` | 33, 32, 28 | 33, 34, 34 | |
| Barrier, 2 of 4 | 499, 514, 500 | 71, 67, 76 | 11, 13, 12 |
| Region with a reduction | 588, 632, 690 | 260, 248, 260 | 12, 14, 13 |
| Halo of 1 MB | 3,127, 3,282, 3,361 | 1,773, 1,697, 2,109 | 453, 391, 322 |
| `wave`, 2 of 14 | 24.0, 23.4, 22.7 | 20.3, 20.6, 21.2 | 19.3, 19.0, 17.9 |
| 7 of 4 | 26.3, 25.8, 25.1 | 25.2, 22.1, 19.6 | 19.9, 20.3, 20.1 |
| `solver` | 12.9, 12.7, 12.8 | 11.6, 11.1, 10.8 | 9.3, 8.8, 8.6 |

The aims of 1.5 times MPI's barrier and 3 times its reduction are far off. A trace on an Intel machine showed steady barriers of 30 µs, of which the node had 20. Where the rest goes here is not known.
Next to try: a node's workers meet on a seat, and only the last one tells the node.

## What else went wrong

- **A worker must not pin a node that is running.** `sched_setaffinity` then blocks, and the caller is woken on the core that the node has left. A trace showed two workers chasing each other so.
  A node that is awake now moves itself.
- **Backing off after a long wait,** as other spinners do, sent workers to sleep at the next short ones. Linux then woke all eight on one core.
- **Two guesses gained almost nothing.** A grace of 250 µs before the node is moved, in place of 40, with a time slice of 1 ms in place of 100 µs, took the barrier from 69 µs to 68. With the usual slice it took 66.
- **A loaded machine cannot judge any of this.** At a load of 70 on 32 cores, MPI's barrier took 10 ms in one run. An early version of loans took 4.2 ms there, where the old way took 1.5.

## `--link`

Its timer's wake-up took about as long as a fast link's delay. The node now stays awake for the last 25 µs of each delay, and sets no timer while it spins.
The barrier of 68 µs takes 78 at `50us,3G` and 140 at `100us,3G`, where one hop would make 93 and 118. That is too coarse to show that the link is exact. Its rate was not measured.

## Real machines

None of this has run on real machines. The question for them is whether loans help `solver` where a round trip takes a millisecond and the host steals time.
On 16 emulated machines, 2 ms apart, the profile of `solver --side 96` counts about 3,300 trips both in 0.3.0 and at `2dfdf1d8`. So round trips do not explain why it took 31 s on one rental, and 23 s in 0.3.0 on another.
