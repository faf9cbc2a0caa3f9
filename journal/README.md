# The journal

Mostly one entry for each decision: the problem, what was tried with its numbers, and why one option won. An entry describes the code
as it then was; [ARCHITECTURE.md](../docs/internals/ARCHITECTURE.md) describes it as it is. The numbers are only names, and have gaps.
[Entry 99](99-words.md#the-older-entries-words) maps the older entries' words to today's.

The folder [bugs](bugs) has a short file for each bug that has been mended since version 0.3.0.

## The key decisions

Read these in order. [ALL.md](ALL.md) lists every entry, by subject.

### The core

| Entry | Settles |
|---|---|
| [The baseline](01-baseline.md) | The first design, and the figures that later ones are held against |
| [Reliable links, and one recovery path](02-one-recovery-path.md) | Every failure takes the same path back to a working job |
| [Patches: layers of masks over one buffer](10-patches.md) | The form in which changed bytes travel and merge |
| [An oracle that makes programs race-free](11-the-oracle.md) | How the simulator knows what a load may return |
| [One image for each node](86-one-image-for-each-node.md) | A machine's threads share their pages through the hardware |
| [A page that several nodes write stays with all of them](320-pages-that-several-nodes-write.md) | Writers exchange diffs, so that no page bounces |
| [A team's nodes meet among themselves](90-meshes.md) | Barriers without a coordinator |
| [Which mechanisms stay, on real machines](400-which-mechanisms-stay-on-real-machines.md) | Clever mechanisms that real machines did not repay |

### Right answers by default

| Entry | Settles |
|---|---|
| [POSIX's answer by default](700-posix-by-default.md) | Why the default is not entry consistency |
| [Ordered stores](742-ordered-stores.md) | What being right costs when the compiler shows nothing |
| [How the compiler wrapper makes atomics calls](1300-making-atomics-calls.md) | So the compiler shows the atomics |
| [Unknown code](1320-unknown-code.md) | And what happens to code that it has not seen |
| [Tags](1400-tags.md) | POSIX's answer, while locks do not wait for each other |
| [One table of system calls](1382-one-table-of-system-calls.md) | A scope for the emulation of Linux |

### Failures

| Entry | Settles |
|---|---|
| [Going back, from outside the job](120-going-back.md) | Why programs that expect no failure go back as a whole |
| [What a checkpoint is](121-a-checkpoint.md) | What is saved, and when the workers stand still |
| [Files, input and output, when the job goes back](122-files-and-streams.md) | Putting the outside world back |
| [One consensus](257-one-consensus.md) | Who decides that a machine is lost |
| [Outages and lossy links under `restart`](1330-outages-and-lossy-links.md) | No checkpoint is given up while its holder may return |
| [Racks, and few fatal pairs](1550-racks.md) | Where copies go |
| [Restart by default](1520-restart-by-default.md) | Why that is the default |

### Speed

| Entry | Settles |
|---|---|
| [Tokens for atomics](1420-tokens-for-atomics.md) | Atomics that one machine uses need no message |
| [Posted updates](1430-posted-updates.md) | Reductions and `omp atomic` ride on the barrier |
| [Results that lie among each other](1451-results-that-lie-among-each-other.md) | The imaging codes' commonest habit |
| [Idle threads steal chunks](1461-idle-threads-steal-chunks.md) | `dynamic` loops that keep their locality |
| [Lazy sections](1581-lazy-sections.md) | Mutexes that stay on one machine |
| [The pattern of a saved section](1530-the-pattern-of-a-saved-section.md) | Fewer hops and packets for a saved write |
| [A halo's bytes, and a pool that lost](1571-a-halos-bytes.md) | What still parts a stencil from MPI |
| [What a shot of `survey` loses](1580-what-a-shot-of-survey-loses.md) | What the main job still loses |

[The aims of 0.4](1690-the-aims-of-0.4.md) says how far all that has come, and [its check](1670-the-check-of-0.4.md) what was tried against it.

## Designs that were replaced

Commit `227d955` gave each node one image, and entries 86 to 88 describe it. The entries that it overtook are marked in [ALL.md](ALL.md).

| Gone | In its place |
|---|---|
| each worker's own copy of every page, standing pages, and the service thread | the image, and private copies in sections |
| pages that were exclusive to a worker, silent stores, and halos sent ahead | pages that a node owns and lends, and subscriptions |
| a worker's footprint, and counting a large block as written when it is dealt again | discards ([305](305-dead-memory.md)) |
| serial sections, ties, piggybacks and following moving writes | nothing ([201](201-plain-mutexes.md), [202](202-which-lock-mechanisms-stay.md)) |
| lulls, circles, charters and rulings | one barrier at the registry, and seats |
| trampolines for atomics, and the matching of libstdc++'s instructions | a trap ([216](216-which-helps-for-atomics-stay.md)), and interrupts ([215](215-a-store-that-interrupts.md)) |
| keepers, spares and delegations | nothing ([290](290-which-mechanisms-stay.md)) |
| yielding, resting and reclaiming a page, and the rule for interleaved rows | pages that several nodes write ([320](320-pages-that-several-nodes-write.md)) |
| deferred rounds with their causal pasts, gathered arrivals, early notices, notices that name locks, and batches of new threads | nothing ([400](400-which-mechanisms-stay-on-real-machines.md)) |
| extents with sieves, and telling a new primary which pages are in use | a block's pages, and nothing ([600](600-a-shorter-protocol.md)) |
| continuations, by which thread 0 made the others' reductions | nothing ([740](740-openmp-without-guesses.md)) |
| writes sent ahead, and writes gathered for another thread's `FILE` | nothing ([720](720-no-write-is-confirmed-early.md)) |
| three predictors | one ([321](321-one-predictor.md)) |
| recognising a box like the last | nothing ([483](483-shots-on-real-machines.md#what-went-again)) |
| streaks and samples | memory that the program marks as scratch ([291](291-marked-scratch.md)) |
