# Who shares a page is settled by use, in the first steps

**The problem.** After [320](320-pages-that-several-nodes-write.md) a step of `solver` waited for 8 round trips on 4 nodes, and still no solver gained more from 16 machines than from 4.
We believed that pages with many writers were the cause, since each writer sends to all the others. Traces on 16 posed machines showed something else: the steady state never came.

| What the trace showed | Why |
|---|---|
| In seismic-rtm, about every second step some node fetched the page of the threads' structs again, and all its writers were paused for that | A test of a subscription ended after 16 updates. Fifteen writers send that many in one step, before the page has even been taken from the worker |
| In seismic_cpml, nodes fetched and claimed pages to the last step | Nothing was learned about a page until its bytes changed. So the wave taught the nodes one page at a time, and each lesson stopped all of them |
| Each such page then moved, and its old owner fetched it twice | An owner was tested only for stores. One that read the page as its halo lost it |
| Each of its threads faulted about 85 times in a step | Pages that were rewritten with zeroes were closed as idle every second step, for ever |

## What was chosen

- **A store of the same value counts as use.** A shared page that has not changed at a publication is closed at once. If a worker opens it again, the next update names it as `unchanged`.
  That ends loans, begins subscriptions and runs their tests just as a change would. Each time that it happens, the block's *patience* grows fourfold.
- **An owner subscribes like anyone else.** Its loads count too. When the subscription ends, it offers the page. This replaced the owner's own test and its two limits.
- **A node's own writes are proof.** A page that it has written since the last test needs none.
- **Interludes under `restart`.** They had been off, because a checkpoint counts passes of each barrier, and half a team that is two meetings behind looks level. The second meeting of such a
  pair is now not counted, and a tick ends an interlude, so that a checkpoint never waits for `main`'s serial part. The simulator has that mistake as a planted bug.

seismic_cpml's small input on 4 posed machines of 2 threads, under `restart`. Each figure is of one tenth of the run, which is six steps.

| | Tenths 3 to 10, before | After |
|---|---|---|
| Faults that waited for the network | 12 to 54 | 0 |
| Pages that changed owner, in messages | 11 to 37 | 0 |
| Stores that faulted to the node | 3,400 to 5,000 | 31 to 841 |

On 16 real machines, seismic-rtm's small input took 17.9 s before, and 7.7 to 9.0 s just after (one run, and three). With interludes `solver --steps 60` sent half the header bytes and a quarter of the barriers'.

## The floor

These rentals' limit is the barrier itself. `benchmarks/barrier_floor.c` sends only its datagrams, and on 16 machines it took 1.7 to 5.3 ms from one minute to the next, at a round trip of 1.0 to 1.9.
A trace of `solver` has the first signal of a meeting arrive after 1.0 ms, and the last after 2 to 10. The node's own part, from the last signal to its answers, is 0.1 ms.
Hosts had taken more time from some machines than those had used. So a barrier waits for whichever of 64 processors is not running.

| Program | Meetings in a row | At 1.7 ms | At 5.3 ms | Native |
|---|---|---|---|---|
| seismic-rtm | 6,000 | 10 s | 32 s | 55 s |
| seismic_cpml, which has a barrier after each of 54 array assignments in a step | 7,100 | 12 s | 38 s | 80 s |
| `solver` | 2,200 | 4 s | 12 s | 39 s |

## What was tried, and lost

| | Figures on 16 real machines, under `restart` | |
|---|---|---|
| Keeping every core awake, with a busy loop at idle priority | A step of `solver` took 102 and 101 ms, against 67 and 76 without. The bare barrier took 4.6 ms twice, against 3.3 and 1.7 | A host favours a processor that has slept. Workers go on sleeping |
| Holding a member's updates until its node's last member has come, all of them or only the small (last in `8d2da7b`) | seismic-rtm's small input: 8.7 to 17.0 s and 7.7 to 18.7, against 9.0 to 19.5 (four runs each). The last runs sent 355 and 371 MB, against 332 | Members come within 0.3 ms of each other, and one turn of the node already takes them together |
| Leaving zeroes out when `main`'s stack is shared | seismic_cpml's start fell from 23.5 s to 12.6 and 10.9 | Its 4 GB were copied twice. Sharing a deep stack from the start also covers arrays that are not zero, and was kept in its place |

Two more were set aside by argument.

- **Sending the diffs of a page with many writers by way of its owner.** On a mesh of up to 16 machines every node signals every other anyway, and the diffs ride in those packets. A relay would add a hop.
- **A barrier among neighbours only,** which would hide a slow machine for a few steps. A node that is ahead has overwritten what a new reader may still ask for, so it needs old versions of every page.

## Wrong guesses

- That the number of messages was the trouble. It was the number of waits.
- That a halted processor is what makes a hop slow, and that spinning would cure it.
- That `main`'s 23 s in seismic_cpml were the price of filling shared memory. Its stack was still private, and most of the time went to the kernel's clearing of pages that the virtual machine had never touched.

## What is left

- **Bytes.** A step of `solver --planes 202 --side 96 --source 0` sends 2.9 to 3.0 MB on 4 nodes, where other machines read 1.3 to 1.4 (three seeds; a model of its loops counted those). The subscriptions are exact, but to the page.
  A plane there has nine pages, each node mirrors a quarter of it, and a halo that the stencil and then the sponge have changed is sent after both.
- **A row of receivers.** Every few steps all nodes come to a new page of the traces, and its writers are paused two or three times. That is about a tenth of simwave's time on 16 machines.
  Closing idle pages at once had also cut short the run from which the predictor claims ahead. With the closed pages counted again, simwave's faults that wait fell from 225 to 118 on 8 nodes,
  and `solver`'s from 262 to 108. On 4 nodes 20 ms apart that is worth only 0 to 5%.
