# The independent check

Tests written beside the code share its blind spots. So [tests/independent](../tests/independent) was written from the
contract, the README, the user's documents, the header and `--help`, without sight of the source, the other tests or
their checker.

## The last run

It checked **71a5012**, the last change to the system's code, on one shared machine of 32 cores. Each round was run once.

| `tests/independent/run.py` | `--full --at-once 12` |
|---|---|
| Verdict | 772 checks, none failed |
| Sections under faults, each checked on the spot | 885,274 |
| Barriers; parcels; scenes | 282,387; 37,296; 626 |
| Faults, in 121 jobs | 934: 116 kills, 170 pauses, 274 cuts, 312 spells of weather, 62 blackouts |
| Rejoins | 286 |
| Died in mid-section; in a barrier | 25; 156 |
| Unlocks in doubt; of those, kept | 224; 149 |

The short round passed too: 137 checks. The round with `--explore` was not repeated. This run shows that the last fix broke
nothing that is checked here, but not that the fix works: see [What it missed](#what-it-missed).

## On 64 machines

Peak ran on 256 nodes, with 20,000 locks and a failure timeout of 1 s: three jobs at 8506711, and on other hosts three at
975a7a8 and one at 71a5012. Every section was recorded. The rates are of all seconds, those with barriers and faults included.
**The disks and threads jobs were not repeated after the last fix, 71a5012.**

| Job | Faults, one after another |
|---|---|
| Ranks | a power loss and a restart; pauses of 0.3 s and 3 s; a cut both ways, and one outwards; one link cut for 0.7 s, and one for 4 or 5 s; the first machine killed and restarted |
| Ranks at 71a5012 | a power loss and a restart; a pause of 3 s; a cut both ways, and one outwards; one link cut for 4 s. The first machine was not killed |
| Disks: ranks with `--data` | a power loss, restarted with an old disk; another, with an empty disk; power lost on all 64, and `--resume` with one disk wiped |
| Threads | a power loss, a cut inwards, and a pause of 3 s |

| Commit | Job | Sections | A second: median; best | In doubt; kept | Verdict |
|---|---|---|---|---|---|
| **71a5012** | ranks | 7,893,811 | 147,000; 212,000 | 150; 108 | no violation |
| 975a7a8 | ranks | 15,080,903 | 155,000; 202,000 | 144; 114 | no violation |
| | disks | 5,196,992 | 114,000; 163,000 | 3,352; 2,526 | no violation |
| | threads | 3,286,233 | 69,000; 123,000 | 35; 33 | no violation |
| 8506711 | ranks | 19,524,465 | 193,000; 241,000 | 98; 75 | no violation |
| | disks | 8,867,164 | 139,000; 189,000 | 93; 75 | no violation |
| | threads | 11,835,298 | 112,000; 154,000 | 26; 26 | **one complaint** |

The jobs had 8,192 workers and rounds of 10 s between barriers (5 s once resumed), with two exceptions at 975a7a8. The ranks had
rounds of 20 s and lingered in a sixteenth as many sections, in the hope of a higher rate. The threads were 2,048, with rounds
of 3 s. The ranks at 71a5012 lingered as seldom, with rounds of 10 s.

**No second of any job reached 300,000 sections**, so the promises are not checked at that rate. On the hosts of 8506711 `bench
records`, which records nothing, did 316,000. Few holders died in mid-section, since these faults were not aimed: none at
71a5012, four at 975a7a8, and one before.

**The threads job at 8506711 is not proved.** Its faults came while `main` was still creating threads, and 12 left no record.
They form three groups of four, each just where the deal reached one of the three failed machines. Nobody saw a write of theirs,
and all 20,000 locks add up. So they were very probably dealt to machines that had failed and were not yet dropped, which the
contract allows if their joiner is told. But peak threw away what `pthread_join` returned, so the records cannot show that, and
the complaint stands for that run.

Since f2c9b98 peak records it, and the checker excuses a missing record only if the join gave `EOWNERDEAD` *and* nobody saw a
write of that thread. On six local machines, killing one while `main` created threads left one thread without a record, and its
join did give `EOWNERDEAD`. The old checker rejects that job, and the new one accepts it. The threads job at 975a7a8 needed no
excuse: all its threads left records. It is a lighter job, and does not repeat that case on 64 machines.

A first reduction of the threads job at 8506711 gave 1,968 violations.
It is void: it was made some 50 s before the job ended, so each record was
cut off at a different moment, and there was no final audit. The same records, reduced after the end, give only the complaint
above.

The logs of the two earlier sets agree with [FAILURES.md](../docs/FAILURES.md): the pause of 0.3 s and the link cut for 0.7 s dropped
nobody, the link cut for longer cost the later of its two machines, and those that were dropped alive said so and exited with
70. They are not complete, though. When the first machine was killed, only one of its four nodes was reported dropped, and no
line told of its return: only its exit with 0 suggests that it rejoined. (The second machine had left the telling to the first
for as long as any node of that was thought to be left. That has since been mended.) At 71a5012 the logs show five machines dropped, one for each
fault, and no other. The restarted one rejoined, and the other four exited with 70.

## How it checks

**The ledger** is one C client, built as ranks and as plain threads. Workers rewrite accounts, look at them, and move
money under nested locks, with a barrier every 150 ms and all crowding round three locks in every fourth round. Each
section checks its account byte for byte, and its own tally of saved writes. On 64 of the 4,096 locks it also records what
it saw, that its unlock began, and that it returned. The checker requires all that was confirmed to fit one line of
versions ending at the final audit. That needs no common clock, and tolerates lost records.

**Peak** records *every* section, over 20,000 locks of 320 bytes with uneven traffic. On 32 nodes of one machine, with 1,024
workers, it did 126,000 to 151,000 sections in each second without a barrier, beside 146,000 for `bench records`. The ledger is
slow because all its workers take one lock in each round; peak agrees on the end through a barrier. Each write moves its lock from
one hash to the next, so the moves of all confirmed writes must add up to the final hash, and their number to the final version.
A machine therefore sends two numbers for each lock, whatever the traffic. Between two barriers each lock's one user reads it
unlocked and then rewrites it, which ties promise 4 to the same proof. The price: no machine's records may be missing, and a
violation names the lock but not the section.

**Halos** steps like a stencil, with edges of 200 bytes to 3 MB that change wholly, by pages, by words or under a busy lock. Its
teams are all ranks, or two to four workers on one node or several. In the end, workers that never had a copy read what the dead
last published. **Parcels** passes heap blocks through locks and a condition variable, and replaces each thread that dies.

**Lean peak** is a mix of peak's settings, for the rate of `bench records`. The usual mix stayed at about 0.6 of that on 64
machines. `--report` showed a cause: seven times the bytes of fetches for each section. Peak began by rewriting every lock between
two barriers, and after a barrier each node that first meets a lock fetches its page, in mid-section. Without that opening, the
bytes were the benchmark's. So this mix has barriers only at its start and end. It also stores its record in a mapped file, with
no system call and no `printf` in a section, and spares the 2,000 busiest locks from nesting and lingering. Under the others it
lingers for 50 ms in one section of 32: killing a machine of 128 ranks caught 8 in mid-section. The checker is the same. On one
shared and noisy machine, in thousands of sections a second, with peak's as the mean of its whole seconds (which favours it a little, since
the benchmark's include its start):

| Nodes; ranks; cores | `bench records` | Lean peak | The usual mix, seldom lingering |
|---|---|---|---|
| 4; 128; 4 | 68; 67 | 64; 65 | 61; 51 |
| 16; 512; 4 | 38 | 39 | 34 (lingering as usual) |
| 32; 1,024; 32 | 174; 135 | 189; 119 | 90; not measured |
| 256; 8,192; 32 | 105 | 111 | 89 |

**Flood** has its ranks rewrite 288 MB unlocked between barriers, and pass their slabs on. Each byte tells its place and its wave.
It must be of the last wave whose barrier its writer is known to have entered, or of a later one whose writer died in it. Faults
fall anywhere in a wave. The *cramped* jobs rewrite 512 MB on two cores, with a timeout of 1 s and no fault, and must drop nobody.

**Onset** kills, pauses or cuts off one machine of a flood, the first or another: while it waits for the last machine, within 30 ms
of that one's start, within 5 ms of the first rank's, or in the first wave. Once a rank of another machine has begun, the job must
finish with all the other machines and their ranks. Before that it may fail, as [LIMITS.md](../docs/LIMITS.md) says, but not hang,
nor exit with 0, nor fail for a fault shorter than the timeout.

**Turns** lets timed waiters give up on a held mutex, before or while its holder unlocks. Once all those calls have returned, as a
barrier or a file tells, one worker or all try the mutex, and exactly one must get it. It runs in storms and on one core.

**Weather** spoils one link for 0.1 to 2 s: its frames are held back, lost (30%), jumbled and doubled, replayed, or have bits
flipped. A *storm* is a job with a timeout of 10 s and only such short faults, in which no worker may be lost.

**Faults** hit machines in network namespaces: kills of a machine, a node or a worker; short and long pauses; cuts that are
brief, both ways, outwards, inwards, of one link, of one link one way, of two machines, and that leave no majority. Dropped
machines rejoin. Blackouts kill all, and one disk is then good, empty, old or damaged; some come during a repair
or a resume. With the ledger, most faults wait until a worker of
the victim is in a section or its unlock: in a first run without that, 9 holders died in mid-section.

**Scenes** are scripts for three workers, who take turns through files, which publish nothing. They run as ranks and as
threads, in each consistency, on one, two and three nodes, and with a small cache.

**The checker can fail.** It names the right promise for 18 forged histories and accepts 4 legal ones. The ledger passes on
libc's mutexes and fails on mutexes that exclude nobody. A scene that needs `release` fails under `entry`. The digests
are judged rightly in 23 forged histories and 6 legal ones. The other three clients pass on libc alone, and fail without
mutexes, without barriers, on a heap that deals twice, or when told of a step or a write that never was. Peak and halos notice
when all disks are rolled back. Flood notices one wrong byte from a dead writer, and one old byte from a writer said to have
passed its barrier, and accepts that old byte otherwise. Onset and the cramped jobs notice a lost machine, and onset a job that ends
for want of a second copy. Turns notices a `trylock` that fails for nothing. All its five jobs failed at 21f27ae,
within 244 rounds, and passed with 9bae8fb.
The checks for bug 3 and for lost pages fail on the commits before their fixes.

## The promises

"Ledger", "peak", "halos" and "parcels" mean all that client's jobs in the two full rounds [at 975a7a8](#at-975a7a8). The last run's full round
gave the same verdicts, and its work is not added in. The third column adds up the
jobs that a row names, in thousands (k) of sections unless it says otherwise. It counts all their work and faults, not only what touched that
promise. The other names are scenes, each played in every setting that applies: 1,252 plays in all.

| Promise | How it was tested | Work; faults | Verdict |
|---|---|---|---|
| 1. Saved survives a machine | ledger: each returned unlock is on the final line, and in its writer's tally; peak: the same for every section, on 1 to 20,000 locks; `writers_machine_dies`, `first_machine_dies_too` | 2,468k; 1,035 | held |
| 2. In order, never partial | ledger: one write to a version, each byte checked at each acquire; peak: the moves add up; `hand_over_hand` | 2,468k; 1,035 | held |
| 3. A dead holder's writes are discarded | ledger: nothing is seen whose unlock had not begun; peak: likewise; `holder_dies_beside_a_neighbour` | 2,468k; 1,035, with 56 holders dead in mid-section | held |
| 4. Barriers show all that was saved | ledger: every worker's note after each barrier, unlocked reads between two; peak: barriers amid busy locks; halos: outsiders' writes; `barrier_shows_outsiders_writes`, `steps_show_outsiders_writes` | 2,468k, 714k barriers; 1,714 | held, after bug 2 |
| 5. Never stale | ledger: an acquire shows all saved before it began; peak: the same, and across machines for 128 locks; `alone_is_not_stale` | 2,468k; 1,035 | held |
| Neighbours | ledger's packed 15-byte heads; peak's unlocked margins beside busy locks; halos' packed edges; `neighbours`, `word_rule_spares_neighbours` | 2,468k, 714k barriers; 1,714 | held |
| Nested locks, and the word rule | ledger's transfers; peak's nested sections; `dies_after_*_unlock`, `nested_and_undone`, `random_nests`, `dies_in_a_nested_wait` | 75k transfers, 9k nested sections; 1,035 | held |
| Condition wait | parcels' queue; `no_wake_up_lost_or_spurious`, `timed_wait_saves_and_acquires`, `waiter_dies` | 107k parcels; 154 | held |
| Writes outside any lock | ledger's and peak's posts; halos: every byte at every step; `steps_are_passed_on`, `steps_end_in_a_wider_barrier`, `create_and_join_publish`, `once_and_semaphores_publish`, `*_saves_the_section_so_far`, `publication_leaves_out_held_writes`, `rank_finishes` | 714k barriers; 1,714 | held |
| Publishing mutexes | `hand_made_queue`, `first_signal_after_unlock`, `release_is_transitive`, `late_first_wait_warns`; a ledger job in each consistency | part of the ledger's 946k; 492 | held |
| After unlock | parcels; `readable_after_unlock` | 107k parcels; 154 | held |
| Changing lock | parcels; halos' locked steps; `steps_outrank_an_old_lock`, `changing_lock`, `own_data_under_any_lock`, `initialised_then_locked`, `late_publication_does_not_undo`, `heap_changes_lock`, `mutex_in_a_reused_block`, `large_blocks_come_back_zeroed` | 107k parcels; 154 | held |
| `free` in a section | parcels; `free_in_a_dead_section` | 107k parcels; 154 | held |
| `malloc` after a death | parcels: no block is dealt twice, and `calloc` gives zeroes; `lost_pages_are_not_dealt_again` | 107k parcels; 154 | held |
| Safety of unlocked writes | halos' audit of the dead, with two copies and three; `steps_outlive_*`, `writers_machine_dies`, `published_outlives_its_writer`, `exclusive_page_*` | 702k barriers; 679 | held |
| An unlock in doubt; an early look | ledger: each is whole or absent, and so is all that saw it; `dies_inside_unlock`, `unlock_waits_for_a_second_copy` | 526 in doubt with peak's, 342 of them kept; 1,035 | held |
| Cut off | ledger's cuts and pauses; `paused_holder_is_fenced` | 946k; 258 cuts, 76 pauses | held |
| A fault shorter than the timeout drops nobody | a storm for each client and setting | 550k, 387k barriers; 620 | held, after bug 3 |
| More failures than copies | `two_machines_die` with two copies and with three; a ledger job that loses two at once with three | 22k, 7k barriers; 18 double cuts, with halos' | held |
| A worker dies | ledger: all get one result from a barrier; `a_death_stops_the_job`, `death_is_told_once`, `mains_machine_dies`, nine scenes of barriers after a death | 946k; 492 | held, after bug 1 |
| The header; kinds of mutex | `regions`, with bad names and sizes; `mutex_kinds`; `read_into_a_section` | scenes only | held |
| Threads: shared globals, heap, stack and mappings; other locks; refusals | ledger as threads; `read_write_and_spin_locks`, `writer_of_a_rwlock_dies`, `once_is_run_again`, `thread_calls_exit`, `*_is_refused` | part of the ledger's 946k; 492 | held, after bug 2 |
| Rejoining; `under_replicated` at 0 means that another may fail | ledger: each fault follows as soon as `status` says so; no rank runs twice | 573 rejoins, of all clients | held |
| `--data`, `--resume` | blackouts of ledger, peak and halos: all saved and published writes show at once, unlocked; refusals change nothing on disk; ranks and copies may change | 351k; 236, with 124 blackouts | held |
| The command | statuses and signals, streams, `--tag-output`, 20 bad options, `--report`, `status --json`, deadlock, nothing left after Ctrl-C or `kill -9`, `bench`'s fields | no load | held |
| `mprotect`, `--nodes-per-host` | ledger jobs with each, under every kind of fault; peak and halos with two nodes to a machine | with `mprotect`, 80k; 45 | held |
| Sealed against the network | neither the key nor `main`'s arguments are in any frame; replayed and altered frames change no answer | 64k; 16 spells of forgery | held |
| `--cache`: a node that sweeps away locks and blocks loses nothing | each client with a cache of 2 or 8 MB, and peak over 20,000 locks; `roamer_stays_within_the_cache`. No check sees the sweep itself | 347k, 37k parcels; 221 | held; the bound on a node was not measured |
| [Circles](64-circles.md): a small team's barrier keeps the same promises | halos' teams of two to four, with outsiders who lock now and then; `steps_*`. `--report` showed their meetings at e6820fc, but no check insists on them | 678k barriers; 452, with 110 deaths in a barrier | held |
| [Detours](08-detours.md): small packets go round a dead link | peak and halos must go on, and lose no worker, while one link stays cut, one way or both | 26k, 3k barriers; 32 | held |
| Address randomisation is off only for threads, and for ranks that outnumber the cores | on one core: threads, one rank, two, and two with `--random-addresses`; nodes always have it. Once by hand: on for 31 and 32 ranks on 32 cores, off for 33 | no load | held, after bug 4 |

## Bugs found

1. **A broken barrier could hang** (`broken_barrier_publishes`; fixed in f4881e9). After a death it waited for all its
   living users, so its waiters never got `EOWNERDEAD` if one of those was waiting for *them*. It now gives the others five
   seconds. It shows only if a survivor neither arrives, nor ends, nor joins. Earlier tests missed it because, in
   `tests/tests` and in the simulator's programs, every surviving user of a barrier goes on to reach it.
2. **Threads programs were stopped at a barrier, with no fault at all** (16 runs of 286 checks; fixed in 2bf0fc7). The
   runtime's own system call was trapped, and the barrier's address, left in an unused register, was touched as if it were
   an argument. It needs a global barrier on a page that other threads write, and then came only now and again. These
   scenes are its regression test. Earlier tests missed it because it was intermittent, and because the simulator does not
   run the system-call trap.
3. **Three seconds of bad weather on one link cost a healthy machine** (`halos-cache-storm`; fixed in ca85b93). The link stalled
   for 1.5 s and then lost packets for 1.6 s. The job stood still on a clean network, and 48 s later dropped a machine. The bulk
   connections used the kernel's default congestion control, here BBR, whose estimate had fallen to under 100 kbit/s with 700 kB
   queued. Repeating those two faults, the longest standstill was over 35 s with BBR, and 2.1 s in 138 tries after the fix.
   No answer was wrong. A drop comes too seldom for a fault test to show it reliably (seven jobs of 16 tries each did not), so
   `wire-bulk_keeps_from_bbr` looks for the cause. Earlier tests missed it because they only cut links whole, and the simulator
   has no kernel.
4. **Ranks lost address randomisation although they did not outnumber the cores** (`command-addresses2`, at 8506711; fixed in 975a7a8).
   It went by each node's share of the cores, not by the machine's as the documents say: it was off for 31 ranks on 32 cores, and
   on for two ranks on one. No answer depends on it, so no check of answers could notice, and until then none here looked at it.
   `command-addresses*` are its regression tests.

## What it missed

The simulator found that with `--data`, an early loan was not logged, and a saved write could be lost at a
resume (fixed in 0a59625). Three jobs of blackouts amid busy locks were added for it, and they too pass on the faulty code.
Nor did this check find that an outsider's death could make a broken barrier leave a survivor behind (found by reading; fixed in 8506711),
or that `trylock` can fail on a free mutex (found by another test, under load; fixed in 9bae8fb, and turns now looks for it).
Two more are under [Earlier runs](#earlier-runs): the stop for a freed and lost page, and a lost rank reported as killed.

After this check had passed at 975a7a8, the simulator's seed 9247983 (`--faults`) found one more, fixed in 71a5012. If the first
machine fell silent in the millisecond after the job formed, with several nodes to a host and lost packets, nodes of healthy
machines never heard that it had formed, and were dropped. No answer was wrong. This check missed it because it injected no fault
before the job ran. Onset now does, but loses no packets meanwhile, and has not been shown to find that bug.

## Where the check itself was wrong

- A three-way split was meant to leave no majority, but of nine machines one side had three of the five voters. It dropped
  the other six and stopped for lost data, as [FAILURES.md](../docs/FAILURES.md) says. Sides now have two machines at most,
  with the same seed, timing and load. Note the price: a split of 1.35 s ended a job all of whose machines were alive.
- It expected status 0 under `continue` after a rank's `exit(9)`. The job exits with 9, and with 0 if the rank was killed.
- It expected `--nodes 1` to start. That needs `--copies 1`.
- Three scenes killed their worker by a timer, which a slow machine could outrun. Dying in a signal handler instead left
  two threads scenes deadlocked, probably by the limit on handlers in THREADS.md. Now another role kills it.
- A new scene hung as threads, because it kept its cues' names in a global, which threads share.
- A new rule that no worker runs twice was first applied to parcels too, whose replacements share the dead thread's record. It is
  now flood's alone.
- It took every thread that was created to have run: see [On 64 machines](#on-64-machines).

## Fault tests that were changed

Each was judged by someone who had not written the change.

| Change | Verdict |
|---|---|
| The three scenes of e39dd92 | as strict |
| The disk harness | matches [DISKS.md](../docs/DISKS.md); no diff exists to compare |
| The wider stencil stage | as strict |
| Corrections to the fault driver and the scripted tests | as strict |
| The smaller split | as strict for its purpose |
| Two of the simulator's excuses | loosened, and [since restored](52-reading-the-fast-paths.md#excuses-that-had-grown) |
| `may_be_lost`, in 76e8067 | right for its seed, but [looser than the model](#the-simulator-at-that-commit), as it was before |
| The simulator's changes in cc23d47 and 557b3a0, and its stage of steps | accepted |
| The cut between two machines, in 835804b | accepted |
| This check's jobs, from 70c0ae0 to 8506711 | each earlier one keeps its seed and strictness |
| The excuse for a thread that never began, in f2c9b98 | accepted: it needs both conditions, and the other checks are unchanged |

d6197cb renumbered the seeds of `halos-disks` and `halos-large-disks`, which had passed, to keep them apart from generated ones.
It should not have, and they are back. Both jobs pass with either.

## Not tested

- Real power cuts. On one machine a killed process's unsynced writes survive; on the 64, a simulated power loss dropped those in the data folder. Full or slow disks.
- On 64 machines: halos, parcels, circles and weather. Peak's threads use no barrier once one of them has died.
- Two faults while a job forms, or one amid lost packets. Threads in a flood or at its onset. `trylock` after a death.
- Bad weather on several links at once, or together with a death. Clocks that run at different rates.
- Losing most voters for good. The times in FAILURES.md: only a wait of two minutes counts as a hang.
- ssh, Slurm, `doctor`, `top`, `metrics`, the Rust crate, C++, and most of SECURITY.md.
- That `--cache` bounds a node's memory, or a worker's closely, that `bench` runs the workloads described, and any figure of speed.
- In THREADS.md: files that are mapped, keys, random numbers, child programs, the warnings, and most refusals.
- A single lost wake-up while machines fail, which parcels' next broadcast would hide. A threads team's steps after its first death.

## Earlier runs

Full rounds passed at e6820fc (765 checks, 606,611 sections) and, with `--explore 3000`, at f10c6c6 (766 checks, 1,054,373 sections).

### At 975a7a8

One fix before the last run, on the same machine. Each round was run once.

| `tests/independent/run.py` | `--full --at-once 12` | and with `--explore 7100` |
|---|---|---|
| Verdict | 772 checks, none failed | 772 checks, none failed |
| Sections under faults, each checked on the spot | 1,195,809 | 1,272,424 |
| Barriers; parcels; scenes | 356,308; 52,288; 626 | 357,435; 54,620; 626 |
| Faults, in 121 jobs | 934: 116 kills, 170 pauses, 274 cuts, 312 spells of weather, 62 blackouts | the same kinds and numbers |
| Rejoins | 286 | 287 |
| Died in mid-section; in a barrier | 38; 146 | 18; 142 |
| Unlocks in doubt; of those, kept | 267; 165 | 259; 177 |

The short round passed too: 137 checks. These rounds used the checker as it was before f2c9b98 (above). With that change, the short
round and the 45 checks that start with `peak` or `selftest` were run again, and passed.

The round before, at 8506711, failed one check of 772, in 1,339,203 sections: bug 4.

### With the ledger and the scenes alone

`tests/independent/run.py --full --at-once 14`, on one shared machine of 32 cores, in 80 s.

| | |
|---|---|
| Commit checked | 3d25339, and again at 6ecb273 (see below) |
| Verdict | 593 checks, none failed |
| Sections | 1,101,830 checked on the spot; 326,902 recorded, with 76,105 transfers; 1,827 barriers |
| Faults | 209 (44 kills, 37 pauses, 128 cuts), 131 rejoins, and 20 blackouts |
| Caught in the act | 31 holders died in mid-section; 59 unlocks were in doubt, and 40 of those were kept |
| The short round | at the earlier b2d7712: 121 checks, none failed, in 31 s on two cores as an ordinary user |
| Real machines | two ledger jobs on 64 machines as 256 nodes, at the same commit: no violation (see below) |

### The simulator at that commit

| Seeds | Result |
|---|---|
| 10,000 without faults, from 7000000 | passed |
| 3,000 with `--disks`, from 7100000 | passed |
| `--faults`, from 7200000 | **seed 7263254 failed**, after 63,269 had passed |
| 100,000 with `--faults`, from 7200000, with the oracle of 76e8067 | all passed: 78,726 finished, and 19,786 stopped and 1,488 blocked with an excuse; 297,970 faults, 22,058,987 sections |

**The failure.** A page was exclusive to rank 0, and its block was freed. Rank 0's machine died, rank 7 reused the block,
and the job stopped for a lost page. The oracle called that needless: it looked only at each byte's latest write, and
freeing and reuse had hidden rank 0's. 76e8067 makes `may_be_lost` look at the last values stored too.

**The stop is allowed**, in the judgement of someone who wrote neither the oracle nor the change. In the trace, rank 0
rewrote the page barrier after barrier, nobody else had fetched it, and it held no saved write. The memory model says that
touching such a page stops the job, and makes no exception for `free`. It is still a trap, since a program cannot choose
what `malloc` deals it. This, and the gap in the oracle below, have [since been closed](53-lost-pages-and-malloc.md).

**The changed oracle is not as strict as the memory model, and nor was the old one.** The change only carries the old
excuse across `free` and reuse. The stop must still name a page that a worker waited for, and a saved write on that page
still forbids it, now even after `free`. But neither version asks that the page was rewritten barrier after barrier, or
that nobody else used it: one unlocked write by a dead worker is enough. So seeds would not notice a needless stop for a
page that a dead worker had published only once, or had shared, and that gap now takes in freed pages too. This comes from
reading the code; no such stop was seen. The scene `published_outlives_its_writer` and the stories in
`crates/sim/tests/scripted/exclusive.rs` test particular cases of those two conditions.

### One fix later

A scripted fault test then failed once, under load: a lost machine's rank was reported as killed by a signal. A node whose launcher
dies kills its workers, and could report one of those deaths before it exited. Killing only the launcher showed that in 15 jobs of
16, and in none of 16 after the fix, **6ecb273**. Earlier tests missed it because they
freeze a machine before they kill it. At that commit `--full --at-once 12` passed again: 593 checks, none failed, 983,096 sections.
The runs on separate machines, the long chaos runs and the benchmarks were not repeated.

### The ledger on 64 machines

| Ranks | Faults, one machine at a time | Sections; recorded | Violations |
|---|---|---|---|
| 512 | the first machine killed and restarted; a pause; cuts both ways, one way, and of one link | 168,518; 45,229 | 0 |
| 1,024, with `--data` | two kills, restarted with an old and an empty disk; a pause; the same three cuts | 249,172; 42,693 | 0 |

The ledger itself falls far short of peak traffic. So the second ran beside another job on the same machines, `bench records`
paced at 300,000 a second, which suffered the same faults, averaged 205,900 and had every answer right. That ledger job took 83 s
for its 40. No record was kept of a single job at 300,000 a second, which is why `peak.c` was written.
