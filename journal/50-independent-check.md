# The independent check

Tests written beside the code share its blind spots. So [tests/independent](../tests/independent) was written from the
contract, the README, the user's documents, the header and `--help`, without sight of the source, the other tests or
their checker.

## The last run

`tests/independent/run.py --full --explore 3000 --at-once 8`, on four shared cores, in under 7 minutes.

| | |
|---|---|
| Commit checked | f10c6c6 |
| Verdict | 766 checks, none failed |
| Sections | 1,054,373 under faults, each checked on the spot; 189,014 barriers; 48,392 parcels; 626 scenes |
| Faults | 546 (118 kills, 170 pauses, 258 cuts), 312 spells of bad weather on a link, 295 rejoins, and 62 blackouts |
| Caught in the act | 23 holders died in mid-section, and 132 workers in a barrier; 304 unlocks were in doubt, and 202 of those were kept |
| With the usual seeds | at the earlier e6820fc: 765 checks, none failed; 606,611 sections |
| The short round | at 8506711: 137 checks, none failed, in 31 s on two cores |

## An earlier run, with the ledger and the scenes alone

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

## The simulator at that commit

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

### On 64 machines

| Ranks | Faults, one machine at a time | Sections; recorded | Violations |
|---|---|---|---|
| 512 | the first machine killed and restarted; a pause; cuts both ways, one way, and of one link | 168,518; 45,229 | 0 |
| 1,024, with `--data` | two kills, restarted with an old and an empty disk; a pause; the same three cuts | 249,172; 42,693 | 0 |

The ledger itself falls far short of peak traffic. So the second ran beside another job on the same machines, `bench records`
paced at 300,000 a second, which suffered the same faults, averaged 205,900 and had every answer right. That ledger job took 83 s
for its 40. No record was kept of a single job at 300,000 a second, which is why `peak.c` was written.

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
are judged rightly in 17 forged histories and 5 legal ones. The other three clients pass on libc alone, and fail without
mutexes, without barriers, on a heap that deals twice, or when told of a step or a write that never was. Peak and halos notice
when all disks are rolled back. The checks for bug 3 and for lost pages fail on the commits before their fixes.

## The promises

"Ledger", "peak", "halos" and "parcels" mean all that client's jobs and faults in the last run, above. The other names are scenes, each played in
every setting that applies.

| Promise | How it was tested | Verdict |
|---|---|---|
| 1. Saved survives a machine | ledger: each returned unlock is on the final line, and in its writer's tally; peak: the same for every section, on 1 to 20,000 locks; `writers_machine_dies`, `first_machine_dies_too` | held |
| 2. In order, never partial | ledger: one write to a version, each byte checked at each acquire; peak: the moves add up; `hand_over_hand` | held |
| 3. A dead holder's writes are discarded | ledger: nothing is seen whose unlock had not begun; peak: likewise; `holder_dies_beside_a_neighbour` | held |
| 4. Barriers show all that was saved | ledger: every worker's note after each barrier, unlocked reads between two; peak: barriers amid busy locks; halos: outsiders' writes; `barrier_shows_outsiders_writes`, `steps_show_outsiders_writes` | held, after bug 2 |
| 5. Never stale | ledger: an acquire shows all saved before it began; peak: the same, and across machines for 128 locks; `alone_is_not_stale` | held |
| Neighbours | ledger's packed 15-byte heads; peak's unlocked margins beside busy locks; halos' packed edges; `neighbours`, `word_rule_spares_neighbours` | held |
| Nested locks, and the word rule | ledger's transfers; peak's nested sections; `dies_after_*_unlock`, `nested_and_undone`, `random_nests`, `dies_in_a_nested_wait` | held |
| Condition wait | parcels' queue; `no_wake_up_lost_or_spurious`, `timed_wait_saves_and_acquires`, `waiter_dies` | held |
| Writes outside any lock | ledger's and peak's posts; halos: every byte at every step; `steps_are_passed_on`, `steps_end_in_a_wider_barrier`, `create_and_join_publish`, `once_and_semaphores_publish`, `*_saves_the_section_so_far`, `publication_leaves_out_held_writes`, `rank_finishes` | held |
| Publishing mutexes | `hand_made_queue`, `first_signal_after_unlock`, `release_is_transitive`, `late_first_wait_warns`; a ledger job in each consistency | held |
| After unlock | parcels; `readable_after_unlock` | held |
| Changing lock | parcels; halos' locked steps; `steps_outrank_an_old_lock`, `changing_lock`, `own_data_under_any_lock`, `initialised_then_locked`, `late_publication_does_not_undo`, `heap_changes_lock`, `mutex_in_a_reused_block`, `large_blocks_come_back_zeroed` | held |
| `free` in a section | parcels; `free_in_a_dead_section` | held |
| `malloc` after a death | parcels: no block is dealt twice, and `calloc` gives zeroes; `lost_pages_are_not_dealt_again` | held |
| Safety of unlocked writes | halos' audit of the dead, with two copies and three; `steps_outlive_*`, `writers_machine_dies`, `published_outlives_its_writer`, `exclusive_page_*` | held |
| An unlock in doubt; an early look | ledger: each is whole or absent, and so is all that saw it; `dies_inside_unlock`, `unlock_waits_for_a_second_copy` | held |
| Cut off | ledger's cuts and pauses; `paused_holder_is_fenced` | held |
| A fault shorter than the timeout drops nobody | a storm for each client and setting | held, after bug 3 |
| More failures than copies | `two_machines_die` with two copies and with three; a ledger job that loses two at once with three | held |
| A worker dies | ledger: all get one result from a barrier; `a_death_stops_the_job`, `death_is_told_once`, `mains_machine_dies`, nine scenes of barriers after a death | held, after bug 1 |
| The header; kinds of mutex | `regions`, with bad names and sizes; `mutex_kinds`; `read_into_a_section` | held |
| Threads: shared globals, heap, stack and mappings; other locks; refusals | ledger as threads; `read_write_and_spin_locks`, `writer_of_a_rwlock_dies`, `once_is_run_again`, `thread_calls_exit`, `*_is_refused` | held, after bug 2 |
| Rejoining; `under_replicated` at 0 means that another may fail | ledger: each fault follows as soon as `status` says so; no rank runs twice | held |
| `--data`, `--resume` | blackouts of ledger, peak and halos: all saved and published writes show at once, unlocked; refusals change nothing on disk; ranks and copies may change | held |
| The command | statuses and signals, streams, `--tag-output`, 20 bad options, `--report`, `status --json`, deadlock, nothing left after Ctrl-C or `kill -9`, `bench`'s fields | held |
| `mprotect`, `--cache`, `--nodes-per-host` | ledger jobs with each, under every kind of fault; the other clients with a cache of 2 MB; `roamer_stays_within_the_cache` | held |
| Sealed against the network | neither the key nor `main`'s arguments are in any frame; replayed and altered frames change no answer | held |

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

It **missed** one that the simulator found: with `--data`, an early loan was not logged, and a saved write could be lost at a
resume (fixed in 0a59625). Three jobs of blackouts amid busy locks were added for it, and they too pass on the faulty code.
Nor did it find that an outsider's death could make a broken barrier leave a survivor behind (found by reading; fixed in 8506711).

## Where the check itself was wrong

- A three-way split was meant to leave no majority, but of nine machines one side had three of the five voters. It dropped
  the other six and stopped for lost data, as [FAILURES.md](../docs/FAILURES.md) says. Sides now have two machines at most,
  with the same seed, timing and load. Note the price: a split of 1.35 s ended a job all of whose machines were alive.
- It expected status 0 under `continue` after a rank's `exit(9)`. The job exits with 9, and with 0 if the rank was killed.
- It expected `--nodes 1` to start. That needs `--copies 1`.
- Three scenes killed their worker by a timer, which a slow machine could outrun. Dying in a signal handler instead left
  two threads scenes deadlocked, probably by the limit on handlers in THREADS.md. Now another role kills it.
- A new scene hung as threads, because it kept its cues' names in a global, which threads share.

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

d6197cb renumbered the seeds of `halos-disks` and `halos-large-disks`, which had passed, to keep them apart from generated ones.
It should not have, and they are back. Both jobs pass with either.

## Not tested

- Real power cuts: a killed process's unsynced writes survive here. Full or slow disks.
- Bad weather on several links at once, or together with a death. Clocks that run at different rates.
- Losing most voters for good. The times in FAILURES.md: only a wait of two minutes counts as a hang.
- ssh, Slurm, `doctor`, `top`, `metrics`, the Rust crate, C++, and most of SECURITY.md.
- That `--cache` bounds a node's memory, or a worker's closely, that `bench` runs the workloads described, and any figure of speed.
- In THREADS.md: files that are mapped, keys, random numbers, child programs, the warnings, and most refusals.
- A single lost wake-up while machines fail, which parcels' next broadcast would hide. A threads team's steps after its first death.
