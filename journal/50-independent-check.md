# The independent check

Tests written beside the code share its blind spots. So [tests/independent](../tests/independent) was written from the
specification (now [MEMORY_MODEL.md](../docs/reference/MEMORY_MODEL.md)), the README, the user's documents, the header and `--help`, without sight of the source, the other tests or
their checker.

## The last run

It checked **8196928**, the last change to the system's code, on one shared machine of 32 cores. It was run once, with new seeds.
Stills, atlas, reboots and eight scenes are new since 8b094aa. At aa57cbb they found [bugs 6 and 7](#bugs-found), which 0511c48 fixes.

| `tests/independent/run.py --full --at-once 12 --explore 12700` | |
|---|---|
| Verdict | 1,027 checks, none failed |
| Sections under faults, each checked on the spot | 4,090,154 |
| Barriers; parcels; scenes | 419,095; 49,776; 725 |
| Jobs; faults | 273; 1,474 |
| Kills; pauses; cuts; spells of weather; blackouts; reboots | 254; 269; 379; 450; 88; 34 |
| Rejoins, besides the reboots | 495 |
| Died in mid-section; in a barrier | 42; 399 |
| Unlocks in doubt; of those, kept | 539; 296 |

The short round passed too, on two cores: 156 checks.

**A flood delays a real drop.** With a timeout of 1 s, a machine that failed while links were choked was told of as dropped after
1.1 to 6.5 s (median 3.1), where [FAILURES.md](../docs/reference/FAILURES.md) gives 1.05 to 1.2 s for silence. That includes the time
that the news itself was queued. At 8b094aa it was 1.2 to 6.0 s.

**Is a store of the same value a rewrite?** The specification lets a page stay with a worker that "rewrites" it barrier after barrier, and does
not ask that the values differ, so this reader finds the rule within it. Its remark that such a store "binds nothing" is about locks. But it
is the wider of two readings: an array that is cleared at every step used to outlive its writer, and now does not. Rewrites four barriers apart
also stretch the specification's words, though double buffers need some gap. A probe of 400 barriers found that limit exact, with new values
and with the same: a page stored to at every fourth was lost, and at every fifth, or at nine longer periods, was kept.

## On 64 machines

Peak ran at **8196928** on 256 nodes, with 20,000 locks and a failure timeout of 1 s, and recorded every section. Lockclock's authors started
the jobs and the faults; the client and the checker were the independent ones, unchanged. Each job was run once. The rates are of all seconds, those with faults included.

| Job | Faults, one after another | Sections | A second: median; best | In doubt; kept | Died holding | Verdict |
|---|---|---|---|---|---|---|
| 8,192 ranks, the lean mix | a power loss and a restart; pauses of 0.3 s and 3 s; cuts both ways, outwards and inwards; one link cut for 5 s; the first machine killed and restarted | 14,228,079 | 228,000; 246,000 | 377; 293 | 17 | no violation |
| 8,192 ranks, barriers every 10 s | a voter's power loss and restart; a pause of 3 s; a voter cut off; one link cut one way | 6,676,681 | 169,000; 202,000 | 90; 68 | 0 | no violation |
| the same with `--data` | a power loss, restarted with an old disk; another, with an empty disk; power lost on all 64, and `--resume` with one disk wiped | 6,466,310 | 127,000; 164,000 | 1,686; 1,327 | 2 | no violation |
| 4,096 threads | while they were being created: a power loss, before any had begun its sections; a pause of 3 s; a cut inwards | 4,048,415 | 76,000; 105,000 | 17; 15 | 0 | no violation |

**Peak traffic on these hosts was below 300,000 sections a second**, so the promises are not checked at that rate. `bench records`, which
records nothing, did 278,000 to 287,000 there.

The logs agree with [FAILURES.md](../docs/reference/FAILURES.md). The short pause dropped nobody, a link that stayed cut cost the later of its
two machines, every restarted machine rejoined, and those that were dropped alive exited with 70. No other machine was dropped. Twelve threads never began, and were excused as below.

**At 8b094aa**, six such jobs had 71 million sections, at up to 256,000 a second, and no violation. One of them lacked two restarts by a fault of its script, and
another a pause that was planned; both cases were run again.

**Still earlier commits** had seven jobs and 72 million sections, at up to 241,000 a second. Six showed no violation. **The threads job at 8506711 is not
proved**: its faults came while `main` was creating threads, and 12 left no record. They were very probably dealt to machines that had just failed, which
the specification allows if their joiner is told, but peak threw away what `pthread_join` returned. Since f2c9b98 it records that, and the checker excuses a
missing record only if the join gave `EOWNERDEAD` *and* nobody saw a write of that thread. 8,192 threads at 8b094aa repeated the case: 8 had no
record, and all were so excused. (A first reduction of that old job, made 50 s before its end, gave 1,968 violations and is void.)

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

**Stills** has each rank store the values that are already there over up to 4 MB, at each of hundreds of barriers. Most pages change once
in 20 to 200 steps. Among them lie pages that must outlive their rank: at rest, stored to at every 10th or 25th barrier, read by another rank at
each step or just once, or with a saved write, early or late. After that audit it reads the pages that may be lost, which must be right or
stop the job. Ten of its twelve jobs with deaths did stop there, so pages do become exclusive. Only the first such page that a rank meets is tested.

**Atlas** has one lock, or a few, each guard 2 to 48 MB. A section makes from 1 to 2,000 small writes at scattered places, which follow from
the version that it makes. So each rank keeps a private copy, and compares whole pages: those just written, those written long ago, and those
that a dead holder would have written. Some ranks stay away for up to 0.4 s. Every section is recorded, for the ledger's checker.
**Looks** are the same on 4 KB, with 54 ranks on nine machines, and half or three quarters of the sections only reading. Once a look's unlock has returned,
what it saw must last, and no later acquire may show less.

**Reboots** kill a machine and start it again at once, and in half the cases once more, within one and a half timeouts. It must get in at that try.

**Lean peak** is a mix of peak's settings, for the rate of `bench records`, of which the usual mix reached about 0.6 on 64
machines. After a barrier each node that first meets a lock fetches its page, in mid-section, so this mix has barriers only at its
start and end. It records in a mapped file, and lingers only under locks that are seldom wanted: killing a machine of 128 ranks caught 8
in mid-section. On one noisy machine it did 0.88 to 1.09 of the benchmark's rate, with 4 to 256 nodes.

**Lines** are jobs of peak and the ledger in which each node has one core, and 12 or 16 workers who queue for a few busy locks.

**Flood** has its ranks rewrite 288 MB unlocked between barriers, and pass their slabs on. Each byte tells its place and its wave.
It must be of the last wave whose barrier its writer is known to have entered, or of a later one whose writer died in it. Faults
fall anywhere in a wave. The *cramped* jobs rewrite 512 MB on two cores, with a timeout of 1 s and no fault, and must drop nobody.

**Choke** runs a flood of 96 ranks on six machines of four nodes, with jumbo frames and a timeout of 1 s. It narrows links to
60 Mbit/s, behind queues that lose nothing: into one machine, out of it, into another, or into all. The longest queue of a job was 0.7 to 3.6 s.
For 6 s nobody may be dropped. Then that machine, or one node of it, is killed or paused, or the machine is cut off. It must be dropped while the
links are still narrow, and they stay so for 6 s more. No other may go, and each of its nodes must be named once as it goes and once as it returns.

**Onset** kills, pauses or cuts off one machine of a flood, the first or another: while it waits for the last machine, within 30 ms
of that one's start, within 5 ms of the first rank's, or in the first wave. Once a rank of another machine has begun, the job must
finish with all the other machines and their ranks. Before that it may fail, as [LIMITS.md](../docs/reference/LIMITS.md) says, but not hang,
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

**The checker can fail.** It names the right promise for 19 forged histories and accepts 4 legal ones. The ledger passes on
libc's mutexes and fails on mutexes that exclude nobody. A scene that needs `release` fails under `entry`. The digests
are judged rightly in 23 forged histories and 6 legal ones. The other three clients pass on libc alone, and fail without
mutexes, without barriers, on a heap that deals twice, or when told of a step or a write that never was. Peak and halos notice
when all disks are rolled back. Flood notices one wrong byte from a dead writer, and one old byte from a writer said to have
passed its barrier, and accepts that old byte otherwise. Onset and the cramped jobs notice a lost machine, and onset a job that ends
for want of a second copy. Turns notices a `trylock` that fails for nothing.
The checks for bugs 3 and 5 and for lost pages fail on commits before their fixes. So does `mutex_on_ones_own_stack`, at 71a5012, in
each consistency. So does choke: 71a5012 drops a living machine in both jobs that narrow the way into one. It passed with
the way out narrowed, or all ways in, where the queues reached only about 1 s. Lines have no proof of their own, beyond that of their clients' checkers.
Atlas fails without mutexes, and when one old byte is forgotten. It and stills notice disks that are rolled back. Stills fails if it trusts a page
that may be lost, and it and two scenes failed before the fix of bugs 6 and 7. A reboot fails if the machine has lost its key. The reboots pass
at 8b094aa, which gave up on a port that a killed node still had; `command-port_in_use` fails there.

## The promises

All figures are of [the last run](#the-last-run). A client's name means all its jobs, lines and reboots
included, atlas includes looks, and "floods" are flood, onset and choke. The third column adds up the jobs that a row names, in thousands (k) of sections unless it
says otherwise. It counts all their work and faults, not only what touched that promise. The other names are scenes, each played in
every setting that applies: 725 plays in all.

| Promise | How it was tested | Work; faults | Verdict |
|---|---|---|---|
| 1. Saved survives a machine | ledger: each returned unlock is on the final line, and in its writer's tally; peak: the same for every section, on 1 to 20,000 locks; atlas: as the ledger; `writers_machine_dies`, `first_machine_dies_too` | 4,090k; 834 | held |
| 2. In order, never partial | ledger: one write to a version, each byte checked at each acquire; peak: the moves add up; atlas: as the ledger; `hand_over_hand` | 4,090k; 834 | held |
| 3. A dead holder's writes are discarded | ledger: nothing is seen whose unlock had not begun; peak: likewise; atlas: as the ledger; `holder_dies_beside_a_neighbour` | 4,090k; 834, with 42 holders dead in mid-section | held |
| 4. Barriers show all that was saved | ledger: every worker's note after each barrier, unlocked reads between two; atlas: unlocked reads; peak: barriers amid busy locks; halos: outsiders' writes; `barrier_shows_outsiders_writes`, `steps_show_outsiders_writes` | 4,090k, 404k barriers; 1,175 | held |
| 5. Never stale | ledger: an acquire shows all saved before it began; peak: the same, and across machines for 128 locks; atlas: as the ledger; `alone_is_not_stale` | 4,090k; 834 | held |
| Neighbours | ledger's packed 15-byte heads; peak's unlocked margins beside busy locks; halos' packed edges; `neighbours`, `word_rule_spares_neighbours` | 3,769k, 403k barriers; 997 | held |
| Nested locks, and the word rule | ledger's transfers; peak's nested sections; `dies_after_*_unlock`, `nested_and_undone`, `random_nests`, `dies_in_a_nested_wait` | 57k transfers, 16k nested sections; 656 | held |
| Condition wait | parcels' queue; `no_wake_up_lost_or_spurious`, `timed_wait_saves_and_acquires`, `waiter_dies` | 50k parcels; 73 | held |
| Writes outside any lock | ledger's and peak's posts; halos and floods: every byte at every step; `steps_are_passed_on`, `steps_end_in_a_wider_barrier`, `create_and_join_publish`, `once_and_semaphores_publish`, `*_saves_the_section_so_far`, `publication_leaves_out_held_writes`, `rank_finishes` | 414k barriers, 110 GB of floods; 1,193 | held |
| Publishing mutexes | `hand_made_queue`, `first_signal_after_unlock`, `release_is_transitive`, `late_first_wait_warns`; a ledger job in each consistency | under `release` and `entry`, 37k; 23 | held |
| After unlock | parcels; `readable_after_unlock` | 50k parcels; 73 | held |
| Changing lock | parcels; halos' locked steps; `steps_outrank_an_old_lock`, `changing_lock`, `own_data_under_any_lock`, `initialised_then_locked`, `late_publication_does_not_undo`, `heap_changes_lock`, `mutex_in_a_reused_block`, `large_blocks_come_back_zeroed` | 50k parcels, 395k barriers; 414 | held |
| `free` in a section | parcels; `free_in_a_dead_section` | 50k parcels; 73 | held |
| `malloc` after a death | parcels: no block is dealt twice, and `calloc` gives zeroes; `lost_pages_are_not_dealt_again` | 50k parcels; 73 | held |
| Safety of unlocked writes | halos' audit of the dead, with two copies and three; the floods' audit; stills; `steps_outlive_*`, `writers_machine_dies`, `published_outlives_its_writer`, `exclusive_page_*` | 406k barriers; 537, with 399 deaths in a barrier | held |
| A page is exclusive only if it is rewritten at nearby barriers, unread and without a saved write, even where stores change nothing; a lost one is never old | stills, also with `--cache`, `mprotect` and `--resume`; `*still_page*`, `page_at_rest_among_still_ones`, `seldom_rewritten_page`, `system_calls_rewrite_nothing` | 9k barriers; 89, with 7 blackouts | held, since the fix of bugs 6 and 7 |
| Promises 1 to 5, for small writes to megabytes under one lock | atlas without looks: sparse and dense, with and without barriers and a cache of 2 MB | 82k; 112 | held |
| What a read-only section was shown is saved once its unlock returns | looks | 240k; 66, with 224 unlocks in doubt | held |
| A machine may be restarted at once; a port in use is waited for | reboots of ledger, peak, flood and looks, with `--data` too, and with a timeout of 10 s; `command-port_in_use` | 240k; 34 reboots | held |
| An unlock in doubt; an early look | ledger: each is whole or absent, and so is all that saw it; `dies_inside_unlock`, `unlock_waits_for_a_second_copy` | 539 in doubt with peak's and atlas's, 296 of them kept; 834 | held |
| Cut off | ledger's cuts and pauses; `paused_holder_is_fenced` | 769k; 133 cuts, 40 pauses | held |
| A fault shorter than the timeout drops nobody | a storm for each client and setting | 1,406k, 196k barriers; 450 | held |
| Load drops nobody: starved cores, or a link that the job floods | the cramped jobs; choke's first 6 s, and its four jobs without a fault | 51 GB of floods; 24 chokes | held |
| A machine that fails in a flood is still dropped, and no other | choke | 44 GB of floods; 20 | held, but [late](#the-last-run) |
| Each node that goes or returns is named once, by the first machine left | choke | 80 nodes; 20 | held |
| A fault as the job forms or begins | onset | 32 GB of floods; 56, of which 24 came before any rank began | held; 1 job did not form, as it may |
| A `trylock` fails only for a holder or a waiter | turns | 2,807 tries of a free mutex, after 7,208 timeouts; 30 | held |
| Promises 1 to 5, with long lines of waiters on nodes of one core | lines | 1,695k; 95 | held |
| More failures than copies | `two_machines_die` with two copies and with three; a ledger job that loses two at once with three | 20k, 3k barriers; 9 double cuts, with halos' | held |
| A worker dies | ledger: all get one result from a barrier; `a_death_stops_the_job`, `death_is_told_once`, `mains_machine_dies`, nine scenes of barriers after a death | 769k; 287 | held |
| The header; kinds of mutex | `regions`, with bad names and sizes; `mutex_kinds`; `read_into_a_section` | scenes only | held |
| Threads: shared globals, heap, stack and mappings; other locks; refusals | ledger as threads; `read_write_and_spin_locks`, `writer_of_a_rwlock_dies`, `once_is_run_again`, `thread_calls_exit`, `*_is_refused` | 152k; 50 | held |
| A mutex may lie on a thread's own stack | `mutex_on_ones_own_stack`: after many sections under other locks, before and after the thread has children | scenes only | held |
| Rejoining; `under_replicated` at 0 means that another may fail | ledger: each fault follows as soon as `status` says so; no rank runs twice | 495 rejoins, of all clients | held |
| `--data`, `--resume` | blackouts of ledger, peak, halos, stills and atlas: all saved and published writes show at once, unlocked; refusals change nothing on disk; ranks and copies may change | 268k; 175, with 88 blackouts | held |
| The command | statuses and signals, streams, `--tag-output`, 20 bad options, `--report`, `status --json`, deadlock, nothing left after Ctrl-C or `kill -9`, `bench`'s fields | no load | held |
| `mprotect`, `--nodes-per-host` | ledger jobs with each, under every kind of fault; peak and halos with two nodes to a machine | the ledger with `mprotect`, 37k; 23 | held |
| Sealed against the network | neither the key nor `main`'s arguments are in any frame; replayed and altered frames change no answer | 31k; 8 spells of forgery | held |
| `--cache`: a node that sweeps away locks and blocks loses nothing | each client but turns with a cache of 2 or 8 MB, and peak over 20,000 locks; `roamer_stays_within_the_cache`. No check sees the sweep itself | 805k, 13k parcels; 184 | held; the bound on a node was not measured |
| [Circles](64-circles.md): a small team's barrier keeps the same promises | halos' teams of two to four, with outsiders who lock now and then; `steps_*`. `--report` showed their meetings at e6820fc, but no check insists on them | 375k barriers; 215, with 94 deaths in a barrier | held |
| [Detours](08-detours.md): small packets go round a dead link | peak and halos must go on, and lose no worker, while one link stays cut, one way or both | 12k, 2k barriers; 16 | held |
| Address randomisation is off only for threads, and for ranks that outnumber the cores | on one core: threads, one rank, two, and two with `--random-addresses`; nodes always have it. | no load | held |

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
5. **`trylock` failed on a free mutex** (fixed in 9bae8fb), while the lock was on its way to a timed waiter that had given up. Another
   test saw it first, under load. Turns was then written from the specification: all its five jobs failed at 21f27ae, within 244 rounds, and
   pass since the fix. Earlier tests missed it because neither the simulator's oracle nor this check asked whether a try that failed had to.
6. **A page that was seldom rewritten died with its writer** (`seldom_rewritten_page`, and stills; fixed in 0511c48). Three rewrites made
   it exclusive, even 150 barriers apart, so a checkpoint that was written unlocked could be lost. The job stopped, and showed no old data.
   8b094aa has it too. This check had missed it because the pages that it audited were written once, or had a reader.
7. **Stores of the same value took a page from its reader** (`still_page_that_is_held`, and `stills-disks`; fixed in 0511c48). A living rank had read
   the page, and it had not changed since, so by the memory model it was in use. Yet it became exclusive, and was lost with its writer or at
   a resume. It came with the rule that such stores count, after 8b094aa. No client here had stored a value twice for so long.

## What it missed

Each of these was found otherwise.

| Bug | Found by; fixed in | Why it was missed, and what looks for it now |
|---|---|---|
| **In a threads program, the buffer of a raw system call counted as rewritten**, so a page that was written once could be lost | review; 8196928 | No client handed the same shared pages to a system call at each step. `system_calls_rewrite_nothing` fails at 0511c48, in five of its six settings as threads. |
| A thread's unclosed file was not flushed if the job ended before its node had heard that it started | repeating the tests under load; e941a77 | It happened in 3 runs of 960. A unit test shows it. |
| A machine that was restarted at once after a kill found its port in use | an audit of the tests' ports; 063358f | A killed node keeps its port until its memory is freed, and these had little. `command-port_in_use` shows it. |
| **Living machines were dropped when their heartbeats queued behind the job's bulk** | 64 machines; bc55a8f | Links here were cut or spoilt, but never narrow, so no queue grew. The cramped jobs were written for this symptom, guessed at starved cores, and passed on the faulty code. Choke shows it. |
| **A threads program crashed when it locked a mutex on its own stack**, if that was not yet shared and earlier sections had written beside their mutex | review; 8b094aa | Every mutex here lay in memory that was already shared. `mutex_on_ones_own_stack` shows it. |
| If the first machine fell silent just after the job formed, amid lost packets, nodes of healthy machines never heard that it had formed, and were dropped | the simulator's seed 9247983; 71a5012 | No fault came before the job ran. Onset does that now, but loses no packets meanwhile, and has not been shown to find this bug. |
| With `--data`, an early loan was not logged, and a saved write could be lost at a resume | the simulator; 0a59625 | Not known. Three jobs of blackouts amid busy locks were added for it, and they too pass on the faulty code. |
| An outsider's death could make a broken barrier leave a survivor behind | reading; 8506711 | Not known. |
| A lost machine's rank was reported as killed by a signal | a scripted test, under load; 6ecb273 | Machines are frozen here before they are killed. Killing only the launcher showed it in 15 jobs of 16, and in none after the fix. |
| A job stopped for a lost page that had been freed and dealt again | [a seed](#a-seed-that-was-excused) | No scene freed a lost page. `lost_pages_are_not_dealt_again` shows it. |

## Where the check itself was wrong

- A three-way split was meant to leave no majority, but of nine machines one side had three of the five voters. It dropped
  the other six and stopped for lost data, as [FAILURES.md](../docs/reference/FAILURES.md) says. Sides now have two machines at most,
  with the same seed, timing and load. Note the price: a split of 1.35 s ended a job all of whose machines were alive.
- It expected status 0 under `continue` after a rank's `exit(9)`. The job exits with 9, and with 0 if the rank was killed.
- It expected `--nodes 1` to start. That needs `--copies 1`.
- Three scenes killed their worker by a timer, which a slow machine could outrun. Dying in a signal handler instead left
  two threads scenes deadlocked, probably by the limit on handlers in THREADS.md. Now another role kills it.
- A new scene hung as threads, because it kept its cues' names in a global, which threads share.
- A new rule that no worker runs twice was first applied to parcels too, whose replacements share the dead thread's record. It is
  now flood's alone.
- It took every thread that was created to have run: see [On 64 machines](#on-64-machines).
- The two `lines-packed` jobs first asked peak for a margin between records that leave no room for one. Peak refused to start, before any
  section or fault, and both counted as failed. Their stride is now 328 bytes and not 320, with the same seeds and faults.

## Fault tests that were changed

Each was judged by someone who had not written the change.

| Change | Verdict |
|---|---|
| The three scenes of e39dd92 | as strict |
| The disk harness | matches [DISKS.md](../docs/reference/DISKS.md); no diff exists to compare |
| The wider stencil stage | as strict |
| Corrections to the fault driver and the scripted tests | as strict |
| The smaller split | as strict for its purpose |
| Two of the simulator's excuses | loosened, and [since restored](52-reading-the-fast-paths.md#excuses-that-had-grown) |
| `may_be_lost`, in 76e8067 | right for its seed, but [looser than the model](#a-seed-that-was-excused), as it was before |
| The simulator's changes in cc23d47 and 557b3a0, and its stage of steps | accepted |
| The cut between two machines, in 835804b | accepted |
| This check's jobs, from 70c0ae0 to 8506711 | each earlier one keeps its seed and strictness |
| The excuse for a thread that never began, in f2c9b98 | accepted: it needs both conditions, and the other checks are unchanged |
| The changes from 21f27ae to 77b839b, among them the ledger's move to `client.h`, and that a harmless job fails on any rejoin | as strict, or stricter |
| `bench --fill`'s rewriting of the rows of dead ranks | could hide a loss; as strict since 4735e15 |
| The simulator's programs in 332cbef | cover more, but seeds that gain several teams start their faults only once those have met |
| Posed clusters claim their loopback subnet (9aaa57b), after two drew the same one and a test's job could not start; so do two more tests (f0d4287) | as strict: only addresses changed |
| The simulator's stage of silent stores, in f568819 | removes no stage, and leaves 85% of programs as they were |
| The oracle's rule for lost pages, in 0511c48 | stricter, though it still accepts two nearby rewrites where the memory model says three |
| This check's history: a look that has returned also binds later acquires | stricter |

d6197cb renumbered the seeds of `halos-disks` and `halos-large-disks`, which had passed, to keep them apart from generated ones.
It should not have, and they are back. Both jobs pass with either. For choke, flood now allows 128 ranks and not 64.

## Not tested

- Real power cuts. On one machine a killed process's unsynced writes survive; on the 64, a simulated power loss dropped those in the data folder. Full or slow disks.
- On 64 machines: halos, parcels, circles and weather. Peak's threads use no barrier once one of them has died.
- Two faults while a job forms, or one amid lost packets. Threads in a flood or at its onset. `trylock` after a death.
- A link that stays flooded for 30 s, after which a machine may give up. Locks, threads or `--data` on a flooded link.
- Bad weather on several links at once, or together with a death. Clocks that run at different rates.
- Losing most voters for good. The times in FAILURES.md: only a wait of two minutes counts as a hang.
- ssh, Slurm, `doctor`, `top`, `metrics`, the Rust crate, C++, and most of SECURITY.md.
- That `--cache` bounds a node's memory, or a worker's closely, that `bench` runs the workloads described, and any figure of speed.
- In THREADS.md: files that are mapped, keys, random numbers, child programs, the warnings, and most refusals.
- Stills and atlas as threads, or on 64 machines. Reading an exclusive page just as its writer dies. Rebooting the machine that runs `main`.
- A single lost wake-up while machines fail, which parcels' next broadcast would hide. A threads team's steps after its first death.

## Earlier runs

| Commit | Checks | Sections | Verdict |
|---|---|---|---|
| 3d25339; 6ecb273 | 593, of the ledger and the scenes alone | 1,101,830; 983,096 | passed |
| e6820fc; f10c6c6, with `--explore 3000` | 765; 766 | 606,611; 1,054,373 | passed |
| 8506711 | 772 | 1,339,203 | one failed: bug 4 |
| 975a7a8; and with `--explore 7100` | 772 | 1,195,809; 1,272,424 | passed |
| 71a5012 | 772 | 885,274 | passed |
| 8b094aa; and with `--explore 5200` | 885 | 2,857,387; 1,918,888 | passed |
| aa57cbb, the new checks alone | | | bugs 6 and 7 |
| 0511c48, with `--explore 9400` | 995 | 3,968,923 | passed, but [missed a bug](#what-it-missed) |

At 3d25339 the ledger also ran on 64 machines, under kills, pauses and cuts, with no violation: 168,518 sections of 512 ranks, and
249,172 of 1,024 with `--data`. That is far short of peak traffic, which is why `peak.c` was written.

### A seed that was excused

At 3d25339 the simulator's seed 7263254 (`--faults`) failed. A page was exclusive to a rank whose machine died, its block was freed and
reused, and the job stopped for a lost page. The oracle called that needless. 76e8067 made `may_be_lost` excuse it, and 100,000 seeds then passed.

Someone who wrote neither the oracle nor the change judged that the memory model allowed the stop, though it was a trap, since a program
cannot choose what `malloc` deals it. They also found the oracle looser than the model, before the change and after: one unlocked write by a dead
worker excused a stop, even for a page that others had used. The trap and that gap have both [since been closed](53-lost-pages-and-malloc.md).
