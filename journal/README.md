# The journal

Mostly one entry for each decision: the problem, what was tried with its numbers, and why one option won. An entry describes the code
as it then was; [ARCHITECTURE.md](../docs/internals/ARCHITECTURE.md) describes it as it is. The numbers are only names, and have gaps.
[Entry 99](99-words.md#the-older-entries-words) maps the older entries' words to today's.

The folder [bugs](bugs) has a short file for each bug that has been mended since version 0.3.0.

## The key decisions, in the order in which to read them

1. [The baseline](01-baseline.md): where the project began.
2. [Reliable links, and one recovery path](02-one-recovery-path.md): one path of recovery, whatever failed.
3. [Leases come from a majority of the voters, not from their leader](16-leases-from-a-majority.md): when a machine may be given up.
4. [One image for each node](86-one-image-for-each-node.md): a node's workers share pages through the hardware.
5. [A page that several nodes write stays with all of them](320-pages-that-several-nodes-write.md): stencils whose slabs share pages.
6. [One predictor](321-one-predictor.md): what a fault fetches ahead.
7. [A team's nodes meet among themselves](90-meshes.md): barriers in one hop.
8. [A witness, for tokens that stay](119-witnesses.md): a saved unlock in two hops.
9. [Three regimes](292-three-regimes.md): why there are three modes.
10. [POSIX's answer by default](700-posix-by-default.md): why the default is the strong ordering.
11. [Debts and bindings: POSIX's answer at the cost of one lock's bytes](2710-debts-and-bindings.md): how that costs no more than the weak one.
12. [Windows: using some bytes of a page that stays absent](2730-windows.md): locks that share a page.
13. [How the compiler wrapper makes atomics calls](1300-making-atomics-calls.md): why programs are compiled by a wrapper.
14. [Unknown code](1320-unknown-code.md): what happens to all other code.
15. [Chunks and fresh memory take no lock](2750-the-runtimes-own-locks.md): no turn for each thread.
16. [Posted updates](2770-posted-updates.md): reductions and atomic additions.
17. [Finding races as diffs are merged](2540-finding-races-as-diffs-are-merged.md): races that one machine forgives.
18. [Going back, from outside the job](120-going-back.md): checkpoints, with a protocol that knows nothing of them.
19. [The tally: going back only on proof](2560-the-tally.md): going back only on proof.
20. [2810. Five monitors and a tree, and still a vote for every member](2810-monitors-and-a-tree.md): a thousand machines.
21. [2831. Copysets across racks](2831-copysets-across-racks.md): losing a rack.
22. [Which disk is right](47-which-disk-is-right.md): resuming from disks.
23. [An oracle that makes programs race-free](11-the-oracle.md): how the simulator knows the right answer.
24. [One queue of tests](2701-one-queue-of-tests.md): how the tests are run.
25. [Where the main job's time goes](2883-where-the-time-goes-with-drafts.md), and [sixteen machines](3122-sixteen-machines-for-the-release.md): what is still slow.

## Designs that were replaced

Commit `227d955` gave each node one image, and entries 86 to 88 describe it. The entries that it overtook are marked below.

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

## Foundations

- [The baseline](01-baseline.md)
- [Reliable links, and one recovery path](02-one-recovery-path.md)
- [The node merges; the worker only diffs](03-one-copy-of-each-page.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [Patches: layers of masks over one buffer](10-patches.md)
- [Stamps only where they matter](23-stamps-for-rivals-only.md)
- [The field's words, and modules without cycles](80-words-and-layers.md)
- [Fewer words of our own](99-words.md)
- [Which mechanisms of pages and barriers stay](290-which-mechanisms-stay.md)
- [Which mechanisms stay, on real machines](400-which-mechanisms-stay-on-real-machines.md)
- [Three regimes](292-three-regimes.md)
- [A shorter protocol](600-a-shorter-protocol.md)
- [POSIX's answer by default](700-posix-by-default.md)
- [Time crosses every hand-over, and reused memory is passed on](701-time-and-new-lives.md)
- [Wrong answers of memory that are left, and why](702-what-is-left-of-memory.md)

## The shared image

- [One image for each node](86-one-image-for-each-node.md)
- [Pages that a node owns, lends and yields](87-owned-pages.md) (partly replaced by [320](320-pages-that-several-nodes-write.md))
- [A page that several nodes write stays with all of them](320-pages-that-several-nodes-write.md)
- [Who shares a page is settled by use, in the first steps](520-sharing-by-use.md)
- [Two ways of reading that the predictor mistook](660-a-scan-and-a-table.md)
- [Five late bugs](661-five-late-bugs.md)
- [One barrier](88-one-barrier.md) (continued in [90](90-meshes.md))
- [A team's nodes meet among themselves](90-meshes.md) (continued in [170](170-regions-and-rounds-on-a-mesh.md))
- [A halo's reader is its second copy](91-keepers.md) (replaced by [290](290-which-mechanisms-stay.md))
- [Teams that share cores take turns](89-teams-take-turns.md)
- [What a section costs, with an image](94-what-a-section-costs.md) (continued in [180](180-sections-again.md))
- [Looking for the lost tenth](180-sections-again.md)
- [One quiet section, counted](460-one-quiet-section.md)
- [Deferring a round](92-deferring-a-round.md) (continued in [113](113-neighbours-share-a-home.md), and undone in [400](400-which-mechanisms-stay-on-real-machines.md))
- [Sampling a seated team's pages](93-sampling-a-seated-team.md) (replaced by [291](291-marked-scratch.md))

## Locks

- [A plain mutex passes on unlocked writes](201-plain-mutexes.md)
- [Which of the locks' mechanisms stay](202-which-lock-mechanisms-stay.md)
- [What a large section costs](203-large-sections.md) (continued in [500](500-pages-that-follow-a-lock.md))
- [Pages that follow a lock](500-pages-that-follow-a-lock.md)
- [Handing on a busy lock](04-busy-locks.md)
- [A busy lock whose writes move](116-writes-that-move.md) (undone in [202](202-which-lock-mechanisms-stay.md))
- [Nothing but the section in a busy lock's turn](67-nothing-else-in-a-turn.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [Three rivals on the wire](05-rivals-on-the-wire.md)
- [Packets that say next to nothing](68-packets-that-say-nothing.md)
- [Two packets that a large job can do without](461-packets-among-many-nodes.md)
- [Notices that leave together](631-notices-that-leave-together.md)
- [Lending a page to the one lock that writes it](06-loans.md) (replaced by [290](290-which-mechanisms-stay.md))
- [Loans from the start, and for good](09-early-loans.md) (replaced by [290](290-which-mechanisms-stay.md))
- [A store that changes nothing](59-stores-that-change-nothing.md) (replaced by [86](86-one-image-for-each-node.md))
- [A `trylock` that fails must have had to](65-tries-that-must-fail.md)
- [Unlocks that run ahead](110-running-ahead.md)
- [Keeping tokens, and asking ahead](111-asking-ahead.md)
- [Biased locks](112-biased-locks.md)
- [Neighbouring locks share a home, and rounds that nobody waits for](113-neighbours-share-a-home.md) (partly undone in [400](400-which-mechanisms-stay-on-real-machines.md))
- [A witness, for tokens that stay](119-witnesses.md)
- [Barriers made by hand](182-barriers-made-by-hand.md) (partly undone in [202](202-which-lock-mechanisms-stay.md))

## Barriers and stencils

- [What a stencil's step costs](22-halos-and-huge-pages.md) (replaced by [87](87-owned-pages.md) and [88](88-one-barrier.md))
- [The main job is a race of small barriers](32-a-small-barrier.md) (replaced by [88](88-one-barrier.md))
- [A halo need not wait for its barrier](60-halos-ahead.md) (replaced by [87](87-owned-pages.md) and [88](88-one-barrier.md))
- [What a node spends on a page of halo](61-parcels.md) (partly replaced by [87](87-owned-pages.md))
- [Sections between a stencil's planes](62-sections-in-a-stencil.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [A barrier in two hops](64-circles.md) (replaced by [88](88-one-barrier.md))
- [Zeroes over zeroes](70-silent-stores.md) (replaced by [87](87-owned-pages.md))

## Pages and memory

- [Three cliffs: many locks, freed scratch and large blocks](115-three-cliffs.md)
- [Dead memory is never moved](305-dead-memory.md)
- [What a `free` waits for](481-giving-memory-back.md)
- [Reading what nobody has written](306-blank-pages.md)
- [What first touch costs](482-first-touch.md)
- [An old copy of a page can still be written](51-old-copies.md) (partly replaced by [87](87-owned-pages.md))
- [`malloc` and a page that died with its worker](53-lost-pages-and-malloc.md) (partly replaced by [87](87-owned-pages.md))
- [What "barrier after barrier" means](71-barrier-after-barrier.md) (replaced by [291](291-marked-scratch.md))
- [Forgetting locks and blocks](54-forgetting.md)
- [Fresh huge pages](58-fresh-huge-pages.md)
- [Reading a box of an array](114-boxes.md) (replaced by [321](321-one-predictor.md))
- [One predictor](321-one-predictor.md)
- [Rows by the byte, granted many at a time](480-rows-by-the-byte.md)
- [A model too large for its first machine](117-spilling.md)
- [One way to give memory back](441-one-way-to-give-memory-back.md)
- [Rows that are dealt round a team](118-interleaved-rows.md) (replaced by [320](320-pages-that-several-nodes-write.md))
- [The same wave in other shapes](183-other-shapes.md)
- [A program says which memory may be lost](291-marked-scratch.md)

## Failures and the network

- [Writes that are held back](710-writes-that-are-held-back.md)
- [Every barrier shows every save](711-every-barrier-shows-every-save.md)
- [Which machine to drop](712-which-machine-to-drop.md)
- [Binding a rank again](760-binding-a-rank-again.md)
- [What a rank's other threads can see](790-what-a-ranks-other-threads-can-see.md)
- [Going round a stalled path](08-detours.md)
- [What piggybacks and detours pay](85-what-piggybacks-and-detours-pay.md) (partly undone in [202](202-which-lock-mechanisms-stay.md))
- [Acknowledge lazily, until loss is proven](15-lazy-acknowledgements.md)
- [Leases come from a majority of the voters, not from their leader](16-leases-from-a-majority.md)
- [Send decrees, and let every node compute the view](17-decrees-not-views.md)
- [A second thread says that a busy node is alive](18-busy-is-not-dead.md)
- [A flooded machine is not a dead one](66-flooded-is-not-dead.md)
- [Sealing: a three-hello handshake and 22 bytes a packet](25-sealing.md)
- [Noise for the keys, and our own packets](81-noise.md)
- [Hostile input, and what a killed launcher leaves](29-hostile-input.md)
- [The two ends of an ssh connection](750-the-ends-of-a-connection.md)

## Workers and their machine

- [What a wake-up costs on one machine](07-waking.md)
- [The line between a worker and its node](20-the-line.md)
- [Living in somebody else's process](21-faults-and-system-calls.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [Starting workers without forking the node](26-starting-workers.md)
- [One socket for a machine's output, not a pipe for each worker](27-one-output-socket.md)
- [A launcher that is on no path, and never has the last word on safety](28-the-launcher.md)
- [Waiting workers take turns on the spare cores](56-taking-turns.md)
- [Ranks that share cores get the same addresses](57-one-layout.md)
- [Code that is always cold](69-cold-code.md)
- [Keeping neighbours together, and forming a job sooner](95-placing-workers.md)

## Threads programs

- [Seeing every system call of a threads program](40-trapping-system-calls.md)
- [A heap without headers](41-the-shared-heap.md)
- [Read-write locks from plain ones](42-read-write-locks.md)
- [Workers' own counters beside each other](43-counters-in-the-heap.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [One thread's `dlopen`, in every thread](107-libraries-in-every-thread.md)
- [Every library's globals](230-every-librarys-globals.md)
- [A signal handler's lost writes](72-a-handlers-lost-writes.md) (partly replaced by [86](86-one-image-for-each-node.md))
- [Where else a handler can run, and other hangs of the fault path](73-where-a-handler-can-run.md)
- [System calls are made once, on private copies](74-system-calls-made-once.md)
- [A shared mapping and its file](75-mappings-and-their-files.md)
- [A descriptor's number says whose it is](76-whose-descriptor.md) (partly replaced by [105](105-errands.md))
- [Errands in another thread's process](105-errands.md)
- [Streams, units and mappings that threads share](106-streams-units-and-mappings.md)
- [Handing data over from inside another lock](77-inner-mutexes.md) (partly replaced by [710](710-writes-that-are-held-back.md))
- [A race that one machine forgives](160-serial-sections.md) (undone in [201](201-plain-mutexes.md))
- [Saying what happened, and no more](78-deaths-and-warnings.md)
- [Numbers that come round again](79-wrap-arounds.md)
- [Two known traps, judged against the memory model](55-two-traps.md)
- [Starting threads together](96-starting-threads-together.md) (undone in [400](400-which-mechanisms-stay-on-real-machines.md))
- [What a process keeps for its threads](184-what-a-process-keeps.md)
- [Right, or refused: what libc keeps for a process](240-right-or-refused.md)
- [One list of duties, and layers](241-duties-and-layers.md)
- [What the shortcuts of `preload` earn](242-what-preloads-shortcuts-earn.md)
- [Writes that are sent ahead](243-writes-sent-ahead.md) (undone in [720](720-no-write-is-confirmed-early.md))
- [No write is confirmed before it is made](720-no-write-is-confirmed-early.md)
- [One ending](721-one-ending.md)
- [One clock](741-one-clock.md)
- [Bulk goes beside an errand](423-bulk-beside-an-errand.md)
- [A handler's return unblocks too](420-a-handlers-return-unblocks.md)
- [One of each in `preload`](421-one-of-each-in-preload.md)
- [`preload` once more](610-preload-once-more.md)
- [The shortcuts of `preload` again, on programs that others wrote](422-preloads-shortcuts-again.md)

## OpenMP and atomics

- [OpenMP's regions on one barrier](100-openmp-teams.md)
- [Who runs a dynamic loop's chunks](101-dynamic-loops.md)
- [OpenMP's locks must pass on everything](102-openmp-locks.md)
- [Atomic instructions](103-atomics.md)
- [Threads that spin](104-threads-that-spin.md)
- [Halos that were compared for nothing](108-halos-compared-for-nothing.md)
- [Runs of atomic instructions](109-runs-of-atomics.md)
- [Threads that need not wait](185-threads-that-need-not-wait.md)
- [A store that interrupts](215-a-store-that-interrupts.md)
- [Which helps for atomics stay](216-which-helps-for-atomics-stay.md)
- [Reductions without a lock](217-reductions-without-a-lock.md) (undone in [740](740-openmp-without-guesses.md))
- [OpenMP without guesses](740-openmp-without-guesses.md)
- [Ordered stores](742-ordered-stores.md)
- [One writer at a time](810-one-writer-at-a-time.md)
- [What a flag hands over, and handlers that need a page](811-what-a-flag-hands-over.md)
- [Waits that are adjourned for a handler](910-waits-that-are-adjourned.md)
- [What handlers still lack](911-what-handlers-still-lack.md)
- [What a handler may interrupt](980-what-a-handler-may-interrupt.md)
- [Scattered stores](812-scattered-stores.md)
- [813](813-what-the-ordered-default-costs.md) What the ordered default costs
- [Pages that nodes keep](900-pages-that-nodes-keep.md)
- [Regions and rounds on a mesh](170-regions-and-rounds-on-a-mesh.md)
- [The barriers of a fine-grained program](171-barriers-of-a-fine-grained-program.md)

## Going back to a checkpoint

- [Going back, from outside the job](120-going-back.md)
- [What a checkpoint is](121-a-checkpoint.md)
- [Files, input and output, when the job goes back](122-files-and-streams.md)
- [Resuming from disk, and what checkpoints cost](123-resuming-and-costs.md)
- [Two bugs in going back](124-two-bugs-in-going-back.md)
- [Ranks go back too](125-ranks-go-back-too.md)
- [Checkpoints in the simulator](126-checkpoints-in-the-simulator.md)
- [Going back, on real machines](127-restart-on-real-machines.md)
- [What a loss costs, in time and in memory](128-what-a-loss-costs.md)
- [Going back, under review](181-going-back-under-review.md)
- [Whose checkpoint, and what else went back in silence](256-whose-checkpoint.md)
- [One consensus](257-one-consensus.md)
- [Spreading a checkpoint, and when to take the first](258-shares.md)
- [Going on under another kernel](440-another-kernel.md)
- [The main job at its full size](442-the-full-size.md)
- [What the mends cost](752-what-the-mends-cost.md)
- [Going back without loss](730-going-back-without-loss.md)
- [What may remove a checkpoint](731-what-may-remove-a-checkpoint.md)
- [A list of what is known to be harmless](751-what-is-known-to-be-harmless.md)
- [A spare breaks the tie](1770-a-spare-breaks-the-tie.md)

## Disks

- [A checksummed log, not a storage library](45-a-log-not-a-tree.md)
- [What waits for the disk](46-syncing-side-by-side.md)
- [Which disk is right](47-which-disk-is-right.md)

## Checking

- [An oracle that makes programs race-free](11-the-oracle.md)
- [What the simulator found, and what it took](12-what-the-simulator-found.md)
- [The imaging job, and how it outlives a machine](30-imaging-job.md)
- [Checking every answer without slowing the benchmark](31-checking-benchmarks.md)
- [Checking records that may be missing](35-checking-records.md)
- [Aiming the faults](36-aiming-faults.md)
- [Runs of `lockclock chaos`](37-fault-runs.md)
- [The independent check](50-independent-check.md)
- [Reading the fast paths again](52-reading-the-fast-paths.md) (partly replaced by [86](86-one-image-for-each-node.md) and [88](88-one-barrier.md))
- [Stories and planted bugs for a shared image](97-stories-for-a-shared-image.md)
- [Invariants at each step, and what 50,000 seeds found](293-invariants.md)
- [What a lost page may cost](98-what-a-lost-page-may-cost.md)
- [A rank's death needs no round](630-a-death-without-a-round.md)
- [Two deaths that a job went on after](255-deaths-that-end-a-job.md)
- [Limits as settings, bugs as switches, and messages that cannot be right](84-limits-switches-and-refusals.md)
- [The second independent check](130-the-second-independent-check.md)
- [The third independent check](330-the-third-independent-check.md)
- [The independent check of 0.3](650-the-check-of-0.3.md)
- [A second reading of the tests that were weakened](770-a-second-reading.md)
- [Where the documents disagreed](771-where-the-documents-disagreed.md)
- [A handler's write that came late](218-a-handlers-write-that-came-late.md)
- [Three wrong answers that needed no fault](200-three-wrong-answers.md)
- [Two races of pages that several nodes write](633-two-races-of-pages-that-several-write.md)
- [Random programs on real processes](270-random-programs.md)
- [The figures of version 0.1](140-the-figures-of-0.1.md)
- [The first figures of version 0.2](141-the-first-figures-of-0.2.md)

## Tools and figures

- [An emulated link](280-an-emulated-link.md)
- [A profile](281-a-profile.md)
- [A timeline and a log](83-timelines-and-logs.md)
- [Libraries where we had our own, checks on them, and the cost of a build](82-libraries-and-their-checks.md)
- [The figures of version 0.1](140-the-figures-of-0.1.md)
- [The first figures of version 0.2](141-the-first-figures-of-0.2.md)
- [The figures of version 0.2](142-the-figures-of-0.2.md)
- [Programs that others wrote, on real machines](322-real-programs.md)
- [Codes that deal shots to threads, on 16 machines](483-shots-on-real-machines.md)
- [Several shots to a thread, and what is left on 16 machines](620-several-shots-to-a-thread.md)
- [Programs that nobody tuned for](640-programs-that-nobody-tuned-for.md)
- [The release on real machines](680-the-release-on-real-machines.md)
- [The peak, and a machine lost in it](462-the-peak.md)
- [Which workers wait, when arrivals are paced](632-which-workers-wait.md)
- [The release against earlier commits](670-the-release-against-earlier-commits.md)
- [Planted bugs that seeds find slowly](800-planted-bugs-that-seeds-find-slowly.md)
- [What libc keeps for a process](830-libcs-state.md)
- [What a child inherits](840-what-a-child-inherits.md)
- [The program's own allocator](940-the-programs-allocator.md)
- [Between `fork` and `exec`](941-between-fork-and-exec.md)
- [Turns at the generator](942-turns-at-the-generator.md)
- [Overlapping mappings stay apart](841-overlapping-mappings-stay-apart.md)
- [Signals, flags and futexes between threads](831-signals-flags-and-futexes.md)
- [Strings beside held-back bytes](795-strings-beside-held-back-bytes.md)
- [Instructions that the runtime runs itself](820-instructions-that-the-runtime-runs.md)
- [A try out of turn](821-a-try-out-of-turn.md)
- [Stores over held-back bytes](822-stores-over-held-back-bytes.md)
- [A child's files, or another job's](850-whose-files.md)
- [What a job leaves behind: children, and unread input](851-what-a-job-leaves-behind.md)
- [What others change while a job runs](852-what-others-change.md)
- [Numbers that cannot be kept](853-numbers-that-cannot-be-kept.md)
- [No random layout for each job](854-no-random-layout.md)
- [Who may take a signal that its thread has blocked](870-who-may-take-a-signal.md)
- [What SIGTERM has caused](860-what-sigterm-has-caused.md)
- [Keeping the queue short](890-keeping-the-queue-short.md)
- [Inputs, by name and by listing](930-inputs-by-name-and-by-listing.md)
- [What is left of stopping and going back](931-what-is-left-of-restart.md)
- [Claims that another program wins](960-claims.md)
- [What was left of stopping and going back](961-what-was-left-of-restart.md)
- [Interrupts and a rank's system calls](920-interrupts-and-a-ranks-system-calls.md)
- [A rank's threads, and long inner sections](921-a-ranks-threads-and-long-sections.md)
- [Release stores between ranks](922-release-stores-between-ranks.md)
- [A listing shows what is there](970-a-listing-shows-what-is-there.md)
- [Holds that end with their worker](950-holds-that-end-with-their-worker.md)
- [Ordered stores that outlive their writers](951-ordered-stores-that-outlive-their-writers.md)
- [Inputs, where they are read again](971-inputs-where-they-are-read-again.md)
- [Margins for a mapping](891-margins-for-a-mapping.md)
- [A library that begins anew](892-a-library-that-begins-anew.md)
- [Keeping mappings in step with their files](990-mappings-in-step.md)
- [An allowance for large mappings](1000-an-allowance-for-large-mappings.md)
- [Two more ways to move a job's layout](1120-two-more-ways-to-move-a-layout.md)
- [Renaming without a copy](1030-renaming-without-a-copy.md)
- [Following private mappings after a child](1210-following-private-mappings.md)
- [Jobs that follow each other](1190-jobs-that-follow-each-other.md)
- [A lost machine's locks](1150-a-lost-machines-locks.md)

## Marked code, and one rule for each family of bugs

These replace the guesses of 742, and entries 841, 891, 892, 922, 951, 970, 1000, 1173 and 1210.

- [How the compiler wrapper makes atomics calls](1300-making-atomics-calls.md)
- [The verdict of a link](1301-the-verdict-of-a-link.md)
- [Atomics as calls](1310-atomics-as-calls.md)
- [A handler has its pages, as its thread does](1311-handlers-have-their-pages.md)
- [Unknown code](1320-unknown-code.md)
- [Trusted libraries](1321-trusted-libraries.md)
- [Detours in other files' locks](1810-detours-in-other-files-locks.md)
- [`volatile` that compilers hide](1811-volatile-that-compilers-hide.md)
- [A Rust rank's atomics](1812-a-rust-ranks-atomics.md)
- [Outages and lossy links under `restart`](1330-outages-and-lossy-links.md)
- [A mapped file is the kernel's, or the job's](1340-a-mapped-file-is-the-kernels-or-the-jobs.md)
- [Watching a mapped file](1341-watching-a-mapped-file.md)
- [A store and its stamp are one step](1350-a-store-and-its-stamp.md)
- [The runtime's locks within a section](1351-the-runtimes-locks-within-a-section.md)
- [Sections that an atomic or an initialiser has cut](1800-sections-that-are-cut.md)
- [File locks are publications, made out of turn](1352-file-locks-out-of-turn.md)
- [Locks in a checkpoint](1360-locks-in-a-checkpoint.md)
- [Showing a job its past](1361-showing-the-past.md)
- [Ids and users after going back](1362-ids-and-users-after-going-back.md)
- [Marked claims](1363-marked-claims.md)
- [SIGUSR1 and SIGUSR2](1370-user-signals.md)
- [A `signalfd` shows a signal once](1460-a-signalfd-shows-a-signal-once.md)
- [Signals that ask for an end](1740-signals-that-ask-for-an-end.md)
- [Stores reach a mapped file before any sign](1741-signs.md)
- [Tripwires](1830-tripwires.md)
- [A returning command, or the next of a loop](1371-a-returning-command-or-the-next.md)
- [Whose SIGTERM it is](1372-whose-sigterm.md)
- [Output that stays a file](1373-output-that-stays-a-file.md)
- [Lending the output's file](2310-lending-the-outputs-file.md)
- [Pipelines under Slurm, and readers that stall](1374-pipelines-under-slurm.md)
- [Counting libraries as libc does](1380-counting-libraries-as-libc-does.md)
- [The main job by default](1381-the-main-job-by-default.md)
- [One table of system calls](1382-one-table-of-system-calls.md)
- [Tokens for files](1730-tokens-for-files.md)
- [One deed for each call](1731-one-deed-for-each-call.md)
- [Ranks get `release` by default](1820-release-for-ranks.md)
- [A rank's thread that waits makes way](1821-a-wait-makes-way.md)
- [Hand-overs between ranks](1822-hand-overs-between-ranks.md)
- [Rounds without barriers](1823-rounds-without-barriers.md)
- [What a lock guards](1840-what-a-lock-guards.md)
- [A machine that cannot write its checkpoint](1860-a-machine-that-cannot-write.md)
- [What the fixes cost, and how they were checked](1870-what-the-fixes-cost.md)
- [Cuts that end early](1900-cuts-that-end-early.md)
- [Fencing a late write](1980-fencing-a-late-write.md)
- [Who has taken a name away?](1981-who-has-taken-a-name.md)
- [Where a command leads](1982-where-a-command-leads.md)
- [Giving a name back](2100-giving-a-name-back.md)
- [A way through the bin](2101-a-way-through-the-bin.md)
- [Finding the output's file behind other programs](1940-finding-the-outputs-file.md)
- [What a loop gives its commands](1941-what-a-loop-gives-its-commands.md)
- [1960. A signal waits until the program is ready for it again](1960-a-signal-waits-until-the-program-is-ready.md)
- [1961. The checkpoint from before a signal is kept](1961-the-checkpoint-from-before-a-signal.md)
- [The rest of a cut section](2020-the-rest-of-a-cut-section.md)
- [What the fixes up to `ee162e17` cost](2060-what-these-fixes-cost.md)
- [What a resume may take back](2140-what-a-resume-may-take-back.md)
- [Signs within sections, and stores that leave no trace](2180-signs-in-handlers-and-sections.md)
- [Polls for a setting, and for a later task](2181-polls-in-threads-programs.md)
- [Steering a new thread's loader](2160-steering-a-new-threads-loader.md)
- [Strangers' stacks](2161-strangers-stacks.md)
- [2120. What the earlier checkpoint undoes is kept](2120-what-the-earlier-checkpoint-undoes.md)
- [Settling the documents](2200-settling-the-documents.md)
- [What the fixes up to `aebce4d2` cost](2240-what-the-later-fixes-cost.md)
- [The four tests that had been loosened](2300-the-loosened-tests.md)
- [Release 0.4.0: what it costs, and how it was checked](2400-the-release.md)
- [Tests that starved each other](2410-tests-that-starved-each-other.md)

## Proofs in place of excuses, and the systems that clusters run

- [The runtime's own calls](2500-the-runtimes-own-calls.md)
- [A crowded machine runs nothing](2501-a-crowded-machine-runs-nothing.md)
- [A section's atomics belong to it](2520-a-sections-atomics-belong-to-it.md)
- [A copy of a data folder](2521-a-copy-of-a-data-folder.md)
- [Finding races as diffs are merged](2540-finding-races-as-diffs-are-merged.md)
- [What race detection left unexplained](2550-what-race-detection-left-unexplained.md)
- [The tally: going back only on proof](2560-the-tally.md)
- [Telling a backup of `--data` from the latest checkpoint](2561-telling-a-backup.md)
- [Threads that rewrite one short file with no lock](2570-threads-that-rewrite-a-short-file.md)
- [An offset that cannot be shared](2580-an-offset-that-cannot-be-shared.md)
- [A receipt for each removal and rename](2581-a-receipt-for-each-taking.md)
- [A late call is fenced, or it stops the job](2582-late-calls-are-fenced-or-stop-the-job.md)
- [An input needs a proof, and every look under a lock counts](2583-an-input-needs-a-proof.md)
- [A checkpoint after what cannot be undone](2600-a-checkpoint-after-what-cannot-be-undone.md)
- [Watching children](2601-watching-children.md)
- [What children have made](2610-what-children-have-made.md)
- [The spool is a plain file](2620-the-spool-is-a-plain-file.md)
- [What only the user knows](2621-what-only-the-user-knows.md)
- [Five native outcomes](2622-five-native-outcomes.md)
- [Just in front of libc](2640-just-in-front-of-libc.md)
- [Code is seen, or it is unknown](2641-seen-or-unknown.md)
- [A mapping skips work only on proof](2660-a-mapping-skips-work-only-on-proof.md)
- [What the tokens of NFS did not cover](2661-what-tokens-did-not-cover.md)
- [Mappings have addresses of their own](2670-mappings-have-their-own-addresses.md)
- [A child's lock on a stand-in stops the job](2671-a-childs-lock-on-a-stand-in.md)
- [Machines claim blocks of process ids](2672-machines-claim-blocks-of-ids.md)
- [A handler runs on the stack that it asks for](2680-a-handler-on-the-stack-that-it-asks-for.md)
- [A plain flag hands over settings and unlocked output](2681-settings-and-output-at-a-plain-flag.md)
- [Checking cuts, races, the tally and the watcher from outside](2690-an-independent-check.md)
- [A second reading of the changed tests, the native outcomes and the limits](2695-a-second-reading.md)
- [Where the main job's time goes](2700-where-the-time-goes.md)
- [One queue of tests](2701-one-queue-of-tests.md)
- [A crowded machine](2702-a-crowded-machine.md)
- [Debts and bindings: POSIX's answer at the cost of one lock's bytes](2710-debts-and-bindings.md)
- [Windows: using some bytes of a page that stays absent](2730-windows.md)
- [Binding a page of an array at one stroke](2731-arrays-of-records.md)
- [A busy node's cores, and a thread for its sends](2732-a-busy-nodes-cores.md)
- [Chunks and fresh memory take no lock](2750-the-runtimes-own-locks.md)
- [Counting round trips without a clock](2751-counting-round-trips.md)
- [A slow machine, uneven work, and machines with unequal cores](2752-slow-machines-and-unequal-cores.md)
- [Guests of a generator](2753-guests-of-a-generator.md)
- [The limits of `migrate` and `gradient`](2754-the-limits-of-migrate-and-gradient.md)
- [Posted updates](2770-posted-updates.md)
- [A private mapping follows its file until the first store](2790-private-mappings-follow-their-files.md)
- [Starting and ending without turns](2791-starting-and-ending-without-turns.md)
- [The first use of an allocation](2792-first-use-of-an-allocation.md)
- [Five monitors and a tree, and still a vote for every member](2810-monitors-and-a-tree.md)
- [Nodes start, and enter epochs, without a packet for each pair](2811-no-packet-for-each-pair.md)
- [Four things that children still did unseen](2830-what-children-left-unseen.md)
- [Copysets across racks](2831-copysets-across-racks.md)
- [Machines leave and join by a planned incarnation](2832-drain-and-add.md)
- [When every copy is lost](2833-when-every-copy-is-lost.md)
- [Many logins, and a machine that is too small](2834-logins-and-small-machines.md)
- [What a child has closed, and what it was cut short in](2850-what-a-child-has-closed.md)
- [Four things that going back did not know](2851-four-things-that-going-back-did-not-know.md)
- [A renamed log, a touched input, and a compiler's scratch file](2852-a-renamed-log-and-a-touched-input.md)
- [Checking bindings, posted updates and drains from outside](2860-checking-bindings-posted-updates-and-drains.md)
- [Where the main job's time goes, with bindings and posted updates](2870-where-the-time-goes-after-bindings.md)
- [What bindings, posted updates and first use gain together](2871-the-gains-on-one-machine.md)
- [Bindings that spare nothing](2880-bindings-that-spare-nothing.md)
- [Drafts: a checkpoint reads still pages while the workers run](2881-drafts.md)
- [What holds `main`'s fill and its sum](2882-what-holds-mains-phases.md)
- [Where the main job's time goes, with fewer bindings and a spread model](2883-where-the-time-goes-with-drafts.md)
- [A team keeps its seat after a lock](2884-a-seat-after-a-lock.md)
- [Images that are added under `critical`](2900-images-under-critical.md)
- [Short regions on posed machines, and where the imaging codes stand](2901-short-regions-and-the-scheduler.md)
- [A saved section in four hops](2920-four-hops.md)
- [Where a busy node's time goes](2921-a-busy-nodes-time.md)
- [Saved sections on 64 real machines](2922-saved-sections-on-real-machines.md)
- [Retiring `auto`](2940-retiring-auto.md)
- [Turns at a busy lock](2941-turns-at-a-busy-lock.md)
- [The worker's share of a record's section](2942-the-workers-share-of-a-record.md)
- [`restart` by default, and what gives way for it](2960-restart-by-default.md)
- [A straggler is named only if others wait for it](2961-who-waits-for-a-straggler.md)
- [A job outlives its command, and `attach` takes its place](2962-a-job-without-its-command.md)
- [Churn, and the cost of each fault](2963-churn-and-the-cost-of-each-fault.md)
- [Threads that sleep cost `main` nothing](2980-threads-that-sleep.md)
- [Numba](2981-numba.md)
- [Devito's inversion](2982-devito.md)
- [LLVM's and Intel's OpenMP](3000-llvms-openmp.md)
- [Posted updates for clang](3001-posting-for-clang.md)
- [LLVM's own OpenMP tests](3002-llvms-own-tests.md)
- [Each thread has its own MKL](3003-mkl.md)
- [One rank of MPI](3004-one-rank-of-mpi.md)
- [A child's writes](3020-a-childs-writes.md)
- [Children beside other machines' caches](3021-children-beside-other-machines-caches.md)
- [The clauses that went wrong in silence, and had no case](3022-silent-clauses.md)
- [First runs on sixteen machines](3040-first-runs-on-sixteen-machines.md)
- [What each mechanism earns](3041-what-each-mechanism-earns.md)
- [One migration through each interface](3042-one-migration-through-each-interface.md)
- [Sixteen machines again](3043-sixteen-machines-again.md)
- [Checking posted images, four hops and the new default from outside](3050-checking-posted-images-and-the-new-default.md)
- [A clock across a file](3060-a-clock-across-a-file.md)
- [What a short job lost at its end](3061-what-a-short-job-lost-at-its-end.md)
- [Where a new file's time goes](3062-where-a-new-files-time-goes.md)
- [Code that a rank gets unseen](3070-code-that-a-rank-gets-unseen.md)
- [What else runs during a load](3072-what-else-runs-during-a-load.md)
- [The yardsticks, built by clang](3080-the-yardsticks-built-by-clang.md)
- [The cliff at five seconds](3081-the-cliff-at-five-seconds.md)
- [What first touches wait for](3082-rows-that-are-taken-back.md)
- [What Devito's steps paid for](3090-what-devitos-steps-paid-for.md)
- [Numba's migration, timed](3091-numbas-migration-timed.md)
- [A lock's first section](3100-a-locks-first-section.md)
- [A busy node's small costs](3101-a-busy-nodes-small-costs.md)
- [Four versions in turn](3102-four-versions-in-turn.md)
- [What a soak found before the release](3110-what-the-soak-found.md)
- [A window under a bias](3111-a-window-under-a-bias.md)
- [Sixty-four machines, for the release](3120-sixty-four-machines-for-the-release.md)
- [Ten minutes of churn, and a starved machine](3121-churn-and-a-starved-machine.md)
- [Sixteen machines, for the release](3122-sixteen-machines-for-the-release.md)
- [The check of 0.5](3130-the-check-of-0.5.md)
- [Installing the release](3140-installing-the-release.md)
- [Proving the whole undoing](3220-proving-the-whole-undoing.md)
- [Write-backs without a sign](3221-write-backs-without-a-sign.md)
- [What has changed since the last answer](3240-what-has-changed-since-the-last-answer.md)
- [Every way to store](3241-every-way-to-store.md)
- [Each dimension of a section](3242-each-dimension-of-a-section.md)
- [A watched counter](3243-a-watched-counter.md)
- [Questions about locks for 64 real machines](3400-questions-about-locks-for-real-machines.md)
- [No clock call in a section](3401-no-clock-call-in-a-section.md)
- [Waking halted cores](3402-waking-halted-cores.md)
- [Where a busy lock's time goes](3403-where-a-busy-locks-time-goes.md)
- [Fetching while a node waits](3430-fetching-while-a-node-waits.md)
- [A section's usual pages, together](3431-usual-pages.md)
- [What busy locks still wait for](3432-what-busy-locks-still-wait-for.md)
- [Debts that travel with the token](3440-debts-that-travel.md)
- [Carrying debts where unlocks wait](3441-carrying-debts-where-unlocks-wait.md)
- [Drafting in rounds](3450-drafting-in-rounds.md)
- [Holders by room](3451-holders-by-room.md)
- [Each page crosses once](3452-each-page-crosses-once.md)
- [A large job's checkpoints, on sixty-four machines](3470-checkpoints-on-sixty-four-machines.md)
- [Bounds that no case had shown](3471-bounds-that-no-case-had-shown.md)
