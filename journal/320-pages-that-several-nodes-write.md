# A page that several nodes write stays with all of them

**The problem.** An owned page had one writer. A second writer had the page yielded to it, and a page that had moved twice went home, where each
write took about seven hops and made its readers fault. Real solvers have a second writer everywhere: a slab's edge lies inside a page, a boundary
loop has other bounds than the stencil, and receivers and threads' own structs share pages. A step of `solver` waited for 57 round trips. Around that
had grown rests, reclaims, trails of interleaved rows and pages in doubt, which were each right for one program.

## What was chosen

The owner keeps the master copy and the list of sharers. A sharer that stores makes a twin and claims the page. The owner admits it, and gives it a copy of
the list. From then on that writer sends exact diffs straight to the owner and the subscribers, and notices to the rest, with the same code as the owner's.
A page is in one of six states, which [ARCHITECTURE.md](../docs/internals/ARCHITECTURE.md#pages-and-publication) draws.

Only the first row of each table below was built, unless it has figures. The others were set aside by argument.

### Stamps

| Option | Why, or why not |
|---|---|
| **Owned pages have no stamps, and a lock's bytes still take a page home** | Nothing that the locks rely on changes. An old byte of a lock can never reach a page without stamps, so that race does not arise |
| Every page with two writers has stamps | Diffs would commute, and could be repeated in a new epoch. But a field of floats gains a layer in every step, until the low watermark passes, and an array that `main` has once cleared would keep its stamps for good |
| A lock's bytes go into owned pages, with stamps for those bytes alone | An image that `main` has cleared would stay with `main`'s node, and every write-back and fetch would go there |

The price is that a page which a section writes is homed, and slow in every step after. OpenMP's reductions therefore avoid the lock ([217](217-reductions-without-a-lock.md)).

### A new reader, while a diff is on its way

| Option | Why, or why not |
|---|---|
| **The owner pauses the page's writers before its list grows** | One rule covers a new reader, a new writer, a move and a surrender. It also orders a fetch after a barrier behind the diffs from before it, so no message need name a barrier. A fetch of such a page takes one round trip more |
| The owner makes up for the sharers that a diff has missed | No fetch waits. But the barrier must then wait for what the owner relays, and a copy lasts only until all writers have heard of it |
| Diffs go by way of the home until the writer has the list | One writer's diffs would take two paths, and need holding back at each change between them |

Updates and pauses hold in any epoch. They are not safe to repeat, so they must not be lost, and a link between two living nodes loses nothing.

### A diff that overtakes an older one

A mesh lets each node go once that node has its own updates. So B can overwrite a byte of A's, and its diff can reach C before A's does.

| Option | `seismic-rtm`'s small input, 2,000 steps on 4 machines, `restart` |
|---|---|
| A diff of a page with two writers and a third sharer is acknowledged before its writer arrives (last in `c8c640e`) | 22.9 s, and 9.7 ms for each barrier |
| **A sealed node remembers the contested diffs that have come, and the later stamp wins** | 5.8 s, and 1.8 ms for each barrier |

These are single runs, a quarter of an hour apart. The network's own floor for a barrier was 1.0 ms at the second, and 1.4 ms shortly after the first, so part of the gain is drift.
The trace shows the rest: three hops for each barrier, and then one. That program's threads each write a counter in one page.
Holding such diffs back until the barrier has passed was not built: it deadlocks when an OpenMP leader publishes while the others stay.

### Who owns a page

A page moves when a writer claims it and its owner has only filled it, or has failed a test: now and then the owner closes the pages that others write, and
eight more of their updates come before any store of its own. The heir accepts only if its copy is up to date, so no bytes move and nothing is ever in doubt.
It answers once the home's log names it, so at a death the log alone says where the page is.

### Subscriptions

A sharer that subscribes is sent diffs, and any other gets a notice and fetches the page again. These are steps of `solver --planes 202 --side 32 --steps 20`, in ms, on 4 nodes
with `--run-ahead --link 20ms`, in alternating pairs with five seeds.

| | |
|---|---|
| **With subscriptions** | 240, 237, 208, 231, 233 |
| With notices only | 642, 703, 689, 689, 746 |

## Wrong guesses

- **That waiting for contested diffs would be rare, and cheap.** The first public program that was tried had such a page at every barrier.
- **That any page which the owner cannot write at the moment may be offered.** While a field is zero, both of its writers' pages are closed as idle, and each took them from the other in turn.
- **That an offer ends the matter.** It dismisses the page's other writers, which claim it again. Three writers with old copies each declined in turn, for ever. One random program in 60 hung, and the simulator had it too. A declined page is now offered again only once it has been written.
- **That a subscription may end at the second change that nobody has read.** A solver changes a halo in three loops before it reads it. It now ends once the diffs have cost a page. Counting those bytes by the block, and not by the page, ended good subscriptions too, and ghost planes were fetched again in every third step.
- **That a worker's list of what it wrote before an acquire was complete.** It left out open pages that an answer had taken back. Homed pages are stamped when they are taken, so nothing had shown it. A sharer's write was stamped after the section that overwrote it, in one seed of 1,500.

## What is left

- In `solver`'s steady state on 4 nodes, under 0.2 pages change owner in a step. But its threads still fault about 31 times in one, where the aim was never.
- With many writers of one page, each sends to all the others. Nothing sends their diffs by way of the owner.
- A `critical` in the middle of a step still costs a round.
- Under `restart` a region is two barriers of one hop each, where `--run-ahead` has one interlude. On 4 machines, 40 steps of `solver` took 100 and 95 ms each with the first, and 99 and 123 with the second. So it was left alone.

[322](322-real-programs.md) has the figures of whole programs.
